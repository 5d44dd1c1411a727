# How scripts/test runs its suites: $slots at a time, each with a log of its own, and one line when it ends.
# shellcheck shell=bash disable=SC2154 # cores, slots, words and no_skips are the caller's

logs=target/test-logs
rm -rf "$logs"
mkdir -p "$logs"
preparing=()
queue=()
chosen=0
alone=()

# A suite that is judged by the clock has this many cores to itself, if that leaves as many for the others.
OWN_CORES=8
alone_job=
shared_cores=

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

cores_are_reserved() {
  [[ -n $alone_job ]] && grep -qx "$alone_job" <<<"$(jobs -pr)"
}

has_a_free_slot() {
  local taken
  taken=$(jobs -pr | wc -l)
  if cores_are_reserved; then taken=$((taken - 1 + slots * OWN_CORES / cores)); fi
  [[ $taken -lt $slots ]]
}

start() {
  until has_a_free_slot; do sleep 0.2; done
  if cores_are_reserved; then launch "$shared_cores" "$@"; else launch "" "$@"; fi
}

# One a line, or none if processes cannot be bound to them.
usable_cores() {
  local list
  list=$(LC_ALL=C taskset -pc $$ 2>/dev/null) && list=${list##* } && taskset -c "$list" true 2>/dev/null || return 0
  tr , '\n' <<<"$list" | awk -F - '{ for (core = $1; core <= $NF; core++) print core }'
}

# It comes first, while nothing else runs.
start_alone() {
  local usable
  usable=$(usable_cores)
  if [[ -n $usable && $cores -ge $((2 * OWN_CORES)) ]]; then
    shared_cores=$(tail -n "+$((OWN_CORES + 1))" <<<"$usable" | paste -sd , -)
    launch "$(head -n "$OWN_CORES" <<<"$usable" | paste -sd , -)" "${alone[@]}"
    alone_job=$!
  else
    launch "" "${alone[@]}"
    wait $! || true
  fi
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

# undisturbed_suite NAME COMMAND...: the one suite that shares no core with another.
undisturbed_suite() {
  is_chosen "$1" || return 0
  chosen=$((chosen + 1))
  alone=("$@")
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
  if [[ ${#alone[@]} -gt 0 ]]; then start_alone; fi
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
