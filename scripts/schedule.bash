# Decides when each suite of scripts/test starts: the longest first, as soon as what it needs is built and cores are free.
# shellcheck shell=bash disable=SC2154 # cores, slots, most_slots and logs are the caller's

# A suite that is judged by the clock has this many cores to itself, if that leaves as many for the others.
OWN_CORES=8
own_cores=
shared_cores=

# Many suites mostly wait, so more than $slots may run while this many cores are idle.
SPARE_CORES=2

# One a line, or none if processes cannot be bound to them.
usable_cores() {
  local list
  list=$(LC_ALL=C taskset -pc $$ 2>/dev/null) && list=${list##* } && taskset -c "$list" true 2>/dev/null || return 0
  tr , '\n' <<<"$list" | awk -F - '{ for (core = $1; core <= $NF; core++) print core }'
}

# Keeps some cores free for the undisturbed suite. Fails if the machine has too few.
reserve_cores() {
  local usable
  usable=$(usable_cores)
  [[ -n $usable && $cores -ge $((2 * OWN_CORES)) ]] || return 1
  own_cores=$(head -n "$OWN_CORES" <<<"$usable" | paste -sd , -)
  shared_cores=$(tail -n "+$((OWN_CORES + 1))" <<<"$usable" | paste -sd , -)
}

# The hundredths of a second for which the cores that suites share have been idle since the machine started.
idle_ticks() {
  local list=${shared_cores:-$(usable_cores | paste -sd , -)}
  awk -v list=",$list," '/^cpu[0-9]/ && index(list, "," substr($1, 4) ",") { idle += $5 } END { printf "%.0f", idle }' /proc/stat
}

# Watches the cores for a second.
cores_are_idle() {
  [[ -r /proc/stat ]] || return 1
  local before
  before=$(idle_ticks)
  sleep 1
  [[ $(($(idle_ticks) - before)) -ge $((SPARE_CORES * 100)) ]]
}

# A node has hundreds of threads, and each takes a process id. A suite starts its nodes only some seconds after it began.
threads_are_few() {
  [[ -r /proc/loadavg ]] || return 1
  [[ $(awk '{ sub(/.*\//, "", $4); print $4 }' /proc/loadavg) -lt $(($(cat /proc/sys/kernel/pid_max) * 3 / 5)) ]]
}

has_room() {
  local running least=$slots
  running=$(jobs -pr | wc -l)
  if [[ -n $shared_cores ]]; then least=$((slots - slots * OWN_CORES / cores + 1)); fi
  [[ $running -lt $least ]] || { [[ $running -lt $most_slots ]] && threads_are_few && cores_are_idle; }
}

# has_ended NAME: true of a suite or step that has passed or failed, and of "nothing".
has_ended() {
  [[ $1 == nothing || -f $logs/$1.ended ]]
}

has_failed() {
  grep -qsx "$1" "$logs/failed"
}

# Each line of the queue is "SECONDS STEP NAME COMMAND...", quoted for the shell. A step that fails ends the run.
run_queue() {
  local waiting=() line index step
  while read -r line; do waiting+=("${line#* }"); done < <(printf '%s\n' "$@" | sort -s -k 1,1rn)
  while [[ ${#waiting[@]} -gt 0 ]]; do
    if [[ -n $own_cores ]]; then start_undisturbed_suite; fi
    for index in "${!waiting[@]}"; do
      step=${waiting[index]%% *}
      has_ended "$step" || continue
      if has_failed "$step"; then return; fi
      has_room || break
      eval "launch \"\$shared_cores\" ${waiting[index]#* }"
      unset 'waiting[index]'
      continue 2
    done
    sleep 0.2
  done
}

# Starts it once its step has passed, and gives its cores to the others once it has ended.
start_undisturbed_suite() {
  if [[ ${#undisturbed[@]} -gt 0 ]] && has_ended "${undisturbed[0]}"; then
    undisturbed_name=${undisturbed[1]}
    has_failed "${undisturbed[0]}" || launch "$own_cores" "${undisturbed[@]:1}"
    undisturbed=()
  elif [[ -n $undisturbed_name ]] && has_ended "$undisturbed_name"; then
    shared_cores=
  fi
}

# Waits for everything that runs, and then runs the undisturbed suite if it has yet to start.
finish_undisturbed_suite() {
  wait
  start_undisturbed_suite
  wait
}
