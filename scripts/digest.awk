# What failed in one suite's log, in about `room` characters: each failed check or test, and its first lines of evidence.
# A log that names no failure gives its last lines.

function add(text) {
  if (text in seen) return
  seen[text]
  found[++count] = text
}

function show(text, width) {
  gsub(/[ \t]+/, " ", text)
  sub(/^ /, "", text)
  print "    " substr(text, 1, width)
}

NF { last[++lines % 5] = $0 }

# The history check
evidence { found[count] = found[count] ":" $0; evidence = 0 }
/ cases  FAILED / { add($1 " failed " $NF " of " $2); evidence = 1 }

# pytest
/^_+ .* _+$/ && /[a-z]/ { gsub(/^_+ | _+$/, ""); add($0 ":"); reasons = 2 }
/^E  / && reasons-- > 0 { found[count] = found[count] substr($0, 2) }

# Maven's list of failed tests, and the compiler
/^\[/ { continued = 0 }
continued-- > 0 { found[count] = found[count] " " $0 }
/^\[ERROR\]   [A-Z]/ || /^\[(ERROR|WARNING)\] .*\.java:/ { sub(/^\[[A-Z]+\] +(\/[^ ]*\/)?/, ""); add($0); continued = 6 }

END {
  shown = int(room / 150)
  if (shown < 1) shown = 1
  if (shown > count) shown = count
  for (i = 1; i <= shown; i++) show(found[i], int(room / shown))
  if (count > shown) print "    and " count - shown " more"
  if (count) exit
  shown = room < 500 ? 1 : lines < 5 ? lines : 5
  for (i = lines - shown + 1; i <= lines; i++) show(last[i % 5], int(room / shown))
}
