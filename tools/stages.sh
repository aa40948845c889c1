# shellcheck shell=bash
# How ./dev runs checks side by side. A stage that fails stops no other, but fails the whole run.

logs=build/logs
background=()

step() {
  printf '\n== %s (at %d s)\n' "$1" "$SECONDS" >&2
}

begin_stages() {
  rm -rf $logs
  mkdir -p $logs
  touch $logs/outcomes $logs/tests.tsv $logs/skipped
  trap interrupt_background EXIT
}

log_of() {
  echo "$logs/${1//[^[:alnum:]]/_}.log"
}

# stage NAME COMMAND...: the output is shown in one piece at the end, and can be followed in its log.
stage() {
  local log began=$SECONDS outcome=passed
  log=$(log_of "$1")
  step "$1: see $log"
  # Within a condition, bash would let the command go on past its own failures.
  set +e
  (set -e; "${@:2}") &>"$log"
  # shellcheck disable=SC2181
  (($? == 0)) || outcome=FAILED
  set -e
  {
    flock 3
    step "$1: $outcome"
    cat "$log"
    printf '%s %5d s, from %4d s  %s\n' $outcome $((SECONDS - began)) $began "$1" >&3
  } 3>>$logs/outcomes
}

# Each command gets a process group of its own, so that an interrupt reaches all of it.
in_background() {
  set -m
  "$@" </dev/null &
  background+=($!)
  set +m
}

# On SIGINT, unlike SIGTERM, the tests stop the clusters that they have started. The group's
# shell may outlive SIGINT, and must not begin its next stage.
interrupt_background() {
  for group in "${background[@]}"; do
    kill -TERM "$group" 2>/dev/null || true
    kill -INT -- "-$group" 2>/dev/null || true
  done
}

wait_for_background() {
  for group in "${background[@]}"; do
    wait "$group"
  done
  background=()
}

# pytest notes its own in $logs/skipped, and ctest lists them at the end of its log.
name_skipped_tests() {
  local name
  sed 's/.* s  //' $logs/outcomes | while read -r name; do
    sed -En "s/^\s+[0-9]+ - (.*) \((Skipped|Disabled)\).*/\1: \2 in the stage \"${name//[\/&]/ }\"/p" "$(log_of "$name")"
  done >>$logs/skipped
  step "Skipped tests: $(wc -l <$logs/skipped)"
  sort $logs/skipped
}

# Whoever sees only the end of the output still learns which tests failed.
end_stages() {
  local name
  wait_for_background
  name_skipped_tests
  step "Done"
  cat $logs/outcomes
  sed -n 's/^FAILED.* s  //p' $logs/outcomes | while read -r name; do
    step "$name ended with"
    tail -n 20 "$(log_of "$name")"
  done
  awk '{ count[$1]++ }
    END { printf "Stages: %d passed, %d failed\n", count["passed"], count["FAILED"]; exit count["FAILED"] > 0 }' $logs/outcomes
}
