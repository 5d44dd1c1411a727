# How scripts/test runs its suites: $slots at a time, each with a log of its own, and one line when it ends.
# shellcheck shell=bash disable=SC2154 # slots, words and no_skips are the caller's

logs=target/test-logs
rm -rf "$logs"
mkdir -p "$logs"
preparing=()
queue=()
chosen=0

# Job control gives each suite a process group to stop it by, and keeps SIGINT from being ignored in it.
stop_suites() {
  for job in $(jobs -pr); do kill -- "-$job" 2>/dev/null || true; done
  wait
  exit "$1"
}
trap 'stop_suites 130' INT
trap 'stop_suites 143' TERM HUP

# digest NAME CHARACTERS
digest() {
  awk -v room="$2" -f scripts/digest.awk "$logs/$1.log"
}

run_logged() {
  local name=$1 log=$logs/$1.log start=$SECONDS
  local TIMEFORMAT='%0U %0S' user system
  if { time "${@:2}" >"$log" 2>&1; } 2>"$logs/$name.cpu"; then
    read -r user system <"$logs/$name.cpu"
    printf 'passed  %-38s %4d s %5d core-s  %s\n' "$name" $((SECONDS - start)) $((user + system)) "$(grep -E '^[0-9]+ passed' "$log" | tail -n 1 | sed 's/ in .*//')"
    sed -n "s/^SKIPPED \[[0-9]*\] /skipped $name: /p" "$log"
  else
    printf 'FAILED  %-38s %4d s\n%s\n\n%s\n' "$name" $((SECONDS - start)) "$(digest "$name" 1500)" "$(tail -n 150 "$log" | cut -c 1-400 | sed 's/^/    /')"
    echo "$name" >>"$logs/failed"
    return 1
  fi
}

start() {
  while [[ $(jobs -pr | wc -l) -ge $slots ]]; do sleep 0.2; done
  echo "started $1"
  set -m
  run_logged "$@" </dev/null &
  set +m
}

is_chosen() {
  local word
  [[ ${#words[@]} -eq 0 ]] && return
  for word in "${words[@]}"; do
    [[ $1 == *"$word"* ]] && return
  done
  return 1
}

# prepare NAME COMMAND...: a step that suites depend on. If one fails, finish_preparing ends the run.
prepare() {
  start "$@"
  preparing+=($!)
}

finish_preparing() {
  for job in "${preparing[@]}"; do
    wait "$job" || report
  done
}

seconds_of() {
  awk -v name="$1" '$1 == name { seconds = $2 } END { print seconds + 0 }' scripts/slow-suites
}

enqueue() {
  chosen=$((chosen + 1))
  queue+=("$(printf '%q ' "$@")")
}

# suite NAME COMMAND...: a failure is remembered, and the other suites still run.
suite() {
  if is_chosen "$1"; then enqueue "$(seconds_of "$1")" "$@"; fi
}

# divisible_suite NAME FUNCTION ARGUMENT...: each part runs as FUNCTION K N ARGUMENT...
divisible_suite() {
  is_chosen "$1" || return 0
  local seconds parts part name=$1
  seconds=$(seconds_of "$1")
  parts=$((seconds > 0 ? (seconds + 199) / 200 : 1))
  for ((part = 1; part <= parts; part++)); do
    if [[ $parts -gt 1 ]]; then name=$1-$part; fi
    enqueue $((seconds / parts)) "$name" "$2" "$part" "$parts" "${@:3}"
  done
}

run_suites() {
  local line
  [[ ${#queue[@]} -gt 0 ]] || return 0
  while read -r _ line; do eval "start $line"; done < <(printf '%s\n' "${queue[@]}" | sort -s -k 1,1rn)
}

# skip NAME REASON
skip() {
  is_chosen "$1" || return 0
  chosen=$((chosen + 1))
  echo "SKIPPED $1: $2" >>"$logs/skipped"
}

# It comes last and is short, since a CI service may show only the end of the output.
digest_failures() {
  local name room=$((1500 / $(wc -l <"$logs/failed")))
  while read -r name; do
    echo "FAILED  $name: see $logs/$name.log"
    digest "$name" "$room"
  done <"$logs/failed"
}

report() {
  wait
  echo
  if [[ -f $logs/skipped ]]; then cat "$logs/skipped"; fi
  if [[ -f $logs/failed ]]; then digest_failures; fi
  if [[ -f $logs/failed || (-n $no_skips && -f $logs/skipped) ]]; then exit 1; fi
  if [[ $chosen -eq 0 ]]; then
    echo "error: no suite's name holds any of: ${words[*]}" >&2
    exit 2
  fi
  echo "Every suite that ran has passed, in $SECONDS s."
  exit 0
}
