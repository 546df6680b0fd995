#!/usr/bin/env bash
# Runs the chart's preStop hook in made-up time, against a node and a name server that change their answers.
set -euo pipefail
hook=$(dirname "$0")/../chart/pre-stop.sh

# check END SAFE_FROM READY_UNTIL NAMED_UNTIL, all in seconds
check() (
  now=0 safe_from=$2 ready_until=$3 named_until=$4 MAGPIE_HOST=own
  sleep() { now=$((now + $1)); }
  date() { echo "$now"; }
  getent() { ((now < named_until)); }
  curl() { if [[ $* == *safe-to-stop ]]; then ((now >= safe_from)); else ((now < ready_until)); fi; }
  ended=$(trap 'echo "$now"' EXIT; source "$hook" 30)
  [[ $ended == "$1" ]] || { echo "pre-stop: the case '$*' ended after $ended s" >&2; exit 1; }
)

check 30 0 9999 9999
check 3600 3600 9999 9999
check 189 9999 100 9999
check 189 9999 9999 100
