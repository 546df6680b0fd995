#!/bin/bash
# export-rate.sh DIR 'LOAD OPTIONS' LIB...: saves a minute of 3 M events/s, and then each build exports it on two cores.
set -eu
dir=$1 options=$2
shift 2
magpie=$(dirname "$0")/../../../../cli/src/release/magpie
export MAGPIE_LIB=$1
url=http://127.0.0.1:7401
cores=$(taskset -cp $$ | sed 's/.*[ ,-]//')
cores=$((cores - 1)),$cores
trap '"$magpie" cluster stop --dir "$dir/cluster"; rm -rf "$dir/cluster" "$dir/out"' EXIT
"$magpie" cluster start --dir "$dir/cluster" --nodes 3 >/dev/null
# shellcheck disable=SC2086
"$magpie" load --url $url --rate 3M --duration "${SECONDS_OF_LOAD:-60}s" $options | tail -n 1 | cut -c 1-200
sleep 12
TIMEFORMAT='%R s, of which %U user and %S system'
for _ in $(seq "${ROUNDS:-1}"); do
  for lib; do
    rm -rf "$dir/out"
    echo "$lib"
    time MAGPIE_LIB=$lib MAGPIE_JAVA_OPTS=${EXPORT_OPTS-} taskset -c "$cores" "$magpie" export --url $url --to "$dir/out"
  done
done
