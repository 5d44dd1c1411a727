# How scripts/test declares its suites, logs and times each, and reports on them. schedule.bash decides when they start.
# shellcheck shell=bash disable=SC2154 # words, no_skips and save_times are the caller's

logs=target/test-logs
rm -rf "$logs"
mkdir -p "$logs"
steps=()
queue=()
chosen=0
undisturbed=()
undisturbed_name=
needed_step=nothing

# A suite that can be divided is cut into parts of at most this many seconds.
PART_SECONDS=300

# A new suite starts before the many that are known to be short.
UNKNOWN_SECONDS=120

# shellcheck source=scripts/schedule.bash
source scripts/schedule.bash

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
    echo "${name%%.*} $((SECONDS - start)) $((user + system))" >>"$logs/parts"
    sed -n "s/^SKIPPED \[[0-9]*\] /skipped $name: /p" "$log"
  else
    printf 'FAILED  %-38s %4d s\n%s\n\n%s\n' "$name" $((SECONDS - start)) "$(digest "$name" 1500)" "$(tail -n 150 "$log" | cut -c 1-400 | sed 's/^/    /')"
    echo "$name" >>"$logs/failed"
  fi
  touch "$logs/$name.ended"
}

# launch CORES NAME COMMAND...: on any core if none is named.
launch() {
  echo "started $2"
  set -m
  {
    if [[ -n $1 ]]; then taskset -pc "$1" "$BASHPID" >/dev/null; fi
    run_logged "${@:2}"
  } </dev/null &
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

# step NAME COMMAND...: builds or installs something that suites need. It runs whichever suites are chosen.
step() {
  steps+=("$(printf '%q ' 99999 "$needed_step" "$@")")
}

# after STEP: the steps and suites that are declared from here on wait for that step.
after() {
  needed_step=$1
}

# seconds_of NAME COLUMN: 2 for the whole suite, and 3 for its longest part.
seconds_of() {
  awk -v name="$1" -v column="$2" -v seconds="$UNKNOWN_SECONDS" '$1 == name { seconds = $column } END { print seconds }' scripts/suite-times
}

# enqueue SECONDS NAME COMMAND...
enqueue() {
  chosen=$((chosen + 1))
  queue+=("$(printf '%q ' "$1" "$needed_step" "${@:2}")")
}

# suite NAME COMMAND...: a failure is remembered, and the other suites still run.
suite() {
  if is_chosen "$1"; then enqueue "$(seconds_of "$1" 2)" "$@"; fi
}

# undisturbed_suite NAME COMMAND...: the one suite that shares no core with another.
undisturbed_suite() {
  is_chosen "$1" || return 0
  chosen=$((chosen + 1))
  undisturbed=("$needed_step" "$@")
}

# divisible_suite NAME FUNCTION ARGUMENT...: part K of N is named NAME.K, and runs as FUNCTION K N ARGUMENT...
divisible_suite() {
  is_chosen "$1" || return 0
  local parts part name=$1
  parts=$((1 + $(seconds_of "$1" 2) / PART_SECONDS))
  for ((part = 1; part <= parts; part++)); do
    if [[ $parts -gt 1 ]]; then name=$1.$part; fi
    enqueue "$(seconds_of "$1" 3)" "$name" "$2" "$part" "$parts" "${@:3}"
  done
}

run_suites() {
  if [[ ${#undisturbed[@]} -gt 0 ]] && ! reserve_cores; then
    # On a small machine it runs alone, once everything is built.
    run_queue "${steps[@]}"
    steps=()
    finish_undisturbed_suite
  fi
  run_queue ${steps[@]+"${steps[@]}"} ${queue[@]+"${queue[@]}"}
  finish_undisturbed_suite
}

# Adds up each suite's parts. A suite that did not run, or failed, keeps the figures that it had.
record_times() {
  touch "$logs/parts" "$logs/failed"
  {
    echo "# Each suite's seconds, its longest part's seconds, and its core-seconds. scripts/test --save-times writes this file."
    awk 'FILENAME ~ /failed$/ { sub(/\..*/, ""); failed[$1] = 1; next }
      FILENAME ~ /parts$/ { if (!($1 in failed)) { seconds[$1] += $2; used[$1] += $3; if ($2 >= longest[$1]) longest[$1] = $2 }; next }
      !/^#/ && !($1 in seconds) && (!whole || $1 in failed) { print }
      END { for (name in seconds) print name, seconds[name], longest[name], used[name] }' whole=$((${#words[@]} == 0)) \
      "$logs/failed" "$logs/parts" scripts/suite-times | LC_ALL=C sort
  } >"$logs/suite-times"
  if [[ -n $save_times ]]; then cp "$logs/suite-times" scripts/suite-times; fi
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
  record_times
  echo
  if [[ -f $logs/skipped ]]; then cat "$logs/skipped"; fi
  if [[ -s $logs/failed ]]; then digest_failures; fi
  if [[ -s $logs/failed || (-n $no_skips && -f $logs/skipped) ]]; then exit 1; fi
  if [[ $chosen -eq 0 ]]; then
    echo "error: no suite's name holds any of: ${words[*]}" >&2
    exit 2
  fi
  echo "Every suite that ran has passed, in $SECONDS s and $(awk '{ sum += $3 } END { print sum }' "$logs/parts") core-seconds."
  exit 0
}
