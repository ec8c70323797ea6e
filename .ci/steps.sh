# shellcheck shell=bash
# Runs the steps of .ci/run. A step is a shell function. It starts once its prerequisites have passed, and its output is
# printed in one piece when it ends. The caller sets step_directory to an empty directory, and is_concurrent.
# shellcheck disable=SC2154

step_names=()
declare -A step_process_ids

# run_command prints a command and runs it.
run_command() {
  echo "--> [${SECONDS}s] $*"
  "$@"
}

# lower_priority is for a step that has no real timers. Its processes then yield to the nodes of the other steps.
lower_priority() {
  renice -n 19 -p "$BASHPID" >/dev/null
}

# wait_for_result prints the result of a step once it has one.
wait_for_result() {
  until [ -e "$step_directory/$1.result" ]; do sleep 0.2; done
  cat "$step_directory/$1.result"
}

# execute_step NAME PREREQUISITE... writes the step's log, its line of the summary and, last, its result.
execute_step() {
  local name=$1 prefix=$step_directory/$1 result=passed prerequisite start_time
  for prerequisite in "${@:2}"; do
    if [ "$(wait_for_result "$prerequisite")" != passed ]; then
      result=SKIPPED
      echo "the prerequisite $prerequisite has not passed" >>"$prefix.log"
    fi
  done
  start_time=$SECONDS
  echo 0 0 >"$prefix.time"
  if [ $result = passed ]; then
    echo "==> [${SECONDS}s] $name has started"
    # Bash ignores errexit in a function whose status a condition tests, so the status is read afterwards.
    set +e
    TIMEFORMAT='%0U %0S'
    { time { (set -e && "$name") >"$prefix.log" 2>&1; }; } 2>"$prefix.time"
    # shellcheck disable=SC2181
    [ $? = 0 ] || result=FAILED
  fi
  local user_seconds system_seconds
  read -r user_seconds system_seconds < <(tail -n 1 "$prefix.time")
  printf '%-28s %-7s from %4d s to %4d s, %5d CPU-seconds\n' "$name" $result "$start_time" $SECONDS \
    $((user_seconds + system_seconds)) >"$prefix.summary"
  { printf '\n==> '; cat "$prefix.summary" "$prefix.log"; } >"$prefix.output"
  flock "$step_directory" cat "$prefix.output"
  echo $result >"$prefix.pending"
  mv "$prefix.pending" "$prefix.result"
}

# start_step NAME PREREQUISITE... returns at once if is_concurrent is true. Each prerequisite is an earlier step.
start_step() {
  local prerequisite
  for prerequisite in "${@:2}"; do
    [ -n "${step_process_ids[$prerequisite]:-}" ] || { echo "step $1 needs $prerequisite, expected an earlier step" >&2 && exit 2; }
  done
  # The step gets a process group, so that kill_steps reaches what it has started.
  set -m
  execute_step "$@" </dev/null &
  set +m
  step_names+=("$1")
  step_process_ids[$1]=$!
  $is_concurrent || wait_for_step "$1"
}

# wait_for_step gives a result to a step that was killed, so that the steps that need it do not wait for ever.
wait_for_step() {
  wait "${step_process_ids[$1]}" 2>/dev/null || true
  if [ ! -e "$step_directory/$1.result" ]; then
    printf '%-28s FAILED  without a result\n' "$1" >"$step_directory/$1.summary"
    echo FAILED >"$step_directory/$1.result"
  fi
}

kill_steps() {
  local process_id
  for process_id in "${step_process_ids[@]}"; do
    kill -KILL -- "-$process_id" 2>/dev/null || true
  done
}

# finish_steps prints the summary, and fails unless every step has passed.
finish_steps() {
  local name unsuccessful_names=()
  for name in "${step_names[@]}"; do wait_for_step "$name"; done
  echo
  for name in "${step_names[@]}"; do
    cat "$step_directory/$name.summary"
    [ "$(cat "$step_directory/$name.result")" = passed ] || unsuccessful_names+=("$name")
  done
  if [ ${#unsuccessful_names[@]} -gt 0 ]; then
    echo "==> [${SECONDS}s] these steps have not passed: ${unsuccessful_names[*]}"
    return 1
  fi
  echo "==> [${SECONDS}s] all checks passed"
}
