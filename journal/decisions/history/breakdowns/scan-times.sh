#!/usr/bin/env bash
# Times queries and breakdowns of the same 30 s of labelled load. Usage: scan-times.sh MAGPIE DIR
set -eu
magpie=$1 dir=$2 url=http://127.0.0.1:16100
MAGPIE_JAVA_OPTS=-Xmx3g "$magpie" cluster start --dir "$dir" --nodes 1 --groups 4 --spread 4 --shards 64 --base-port 16100 >/dev/null 2>&1
trap '"$magpie" cluster stop --dir "$dir" >/dev/null; rm -rf "$dir"' EXIT
MAGPIE_JAVA_OPTS=-Xmx3g "$magpie" load --url $url --rate 750k --sources 400 --seed 1 --duration 65s --labels 2000 --amount-share "${AMOUNTS:-0}" 2>/dev/null | tail -1 | cut -c1-200
to=$(($(date +%s) / 10 - 2))
for asked in query? query?where=status:200 breakdown?by={endpoint,'endpoint,version','endpoint,version,status','endpoint,region',source,'merchant&where=status:402',merchant}'&from_events=true' breakdown?by=endpoint; do
  times=$(for _ in 1 2 3 4 5; do curl -s -o "$dir/answer" -w '%{time_total}\n' "$url/v1/$asked&from=$((to - 2))&to=$to"; done | sort -n | xargs)
  echo "$asked: $times $(grep -o '"events":[0-9]*\|"detail":.*' "$dir/answer" | head -1)"
done
