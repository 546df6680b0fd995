#!/bin/bash
# usage: variants.sh "bench flags" "name|node options" ...   Each call runs the next two side by side.
flags=$1; shift; v=("$@"); n=$(cat ../n 2>/dev/null || echo 0); echo $((n+2)) > ../n
cpus=($(python3 -c "import os;c=sorted(os.sched_getaffinity(0));h=len(c)//2;print(','.join(map(str,c[:h])),','.join(map(str,c[h:])))"))
for i in 0 1; do x=${v[$(((n+i)%${#v[@]}))]}
 MAGPIE_JAVA_OPTS=-Xmx10g MAGPIE_NODE_JAVA_OPTS="-XX:ActiveProcessorCount=4 ${x#*|}" taskset -c ${cpus[$i]} ./magpie bench $flags >o$i.json 2>o$i.err &
done; wait
for i in 0 1; do x=${v[$(((n+i)%${#v[@]}))]}; echo "== ${x%%|*}"
python3 -c "
import json;d=json.load(open('o$i.json'))
print(json.dumps({k:d.get(k) for k in 'ok freshness_ms ack_ms cores peak_memory_mb stored_bytes_per_event saved_per_second redated_share'.split()},separators=(',',':')),str(d['problems'])[:150])" || tail -c 400 o$i.err; done
