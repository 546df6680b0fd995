"""cost.py CHECKOUT...: the time of `record` and the rate of a backlog, beside a scripted node. Run it from the root of a checkout."""

import importlib
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

sys.path[:0] = ["clients/python/src", "clients/python/tests"]
stub: Any = importlib.import_module("stub_node")

# Each takes a URL, a spool, rounds, events in each, and the ms between them. It prints the ns for each event, and the lost ones.
PY = '''
import sys,time
from magpie_client import Client
url,spool,rounds,each,gap=sys.argv[1],sys.argv[2],*map(int,sys.argv[3:])
c=Client("s",url,spool=spool); ns=0; names=["acct_%d"%i for i in range(1000)]; labels={"status":200}
for r in range(rounds):
    t=time.thread_time_ns()
    for i in range(each): c.record(names[i%1000],"eu",i,labels=labels,amount=i,unit="USD")
    ns+=time.thread_time_ns()-t; time.sleep(gap/1000)
if not each: sys.stdin.read()
print(ns//max(1,rounds*each), c.close().lost)
'''
JS = '''
import { MagpieClient } from "ROOT/clients/node/src/client.js";
const [url,spool,rounds,each,gap]=process.argv.slice(2);
const c=new MagpieClient({source:"s",urls:url,spool}); const names=Array.from({length:1000},(_,i)=>"acct_"+i), labels={status:200}, ts=[];
for(let r=0;r<rounds;r++){const t=process.hrtime.bigint();
 for(let i=0;i<each;i++) c.record(names[i%1000],"eu",i,false,{labels,amount:i,unit:"USD"});
 ts.push(Number(process.hrtime.bigint()-t)/each); await new Promise(d=>setTimeout(d,+gap));}
if(each==0) for await (const _ of process.stdin);
console.log(Math.round(ts.sort((a,b)=>a-b)[ts.length>>1]??0),(await c.close()).lost);
'''
JAVA = '''
import dev.magpie.client.*; import java.util.*;
public class W { public static void main(String[] a) throws Exception {
 var c=MagpieClient.builder("s",a[0]).spool(java.nio.file.Path.of(a[1])).build(); int rounds=Integer.parseInt(a[2]), each=Integer.parseInt(a[3]);
 String[] n=new String[1000]; for(int i=0;i<1000;i++) n[i]="acct_"+i; var l=Map.of("status",200); long[] ts=new long[Math.max(1,rounds)];
 for(int r=0;r<rounds;r++){long t=System.nanoTime(); for(int i=0;i<each;i++) c.record(n[i%1000],"eu",i,false,l,i,"USD");
 ts[r]=(System.nanoTime()-t)/each; Thread.sleep(Long.parseLong(a[4]));}
 if(each==0) System.in.readAllBytes();
 c.close(); Arrays.sort(ts); System.out.println(ts[ts.length/2]+" "+c.stats().lost()); } }
'''


def measure(root: str, language: str, folder: Path) -> None:
    name, text, command = {
        "python": ("w.py", PY, ["python3", "-B"]), "node": ("w.mjs", JS, ["node"]), "java": ("W.java", JAVA, ["java", "-cp", f"{root}/cli/target/lib/*"])}[language]
    (folder / name).write_text(text.replace("ROOT", root))
    spool, environment = folder / "s", {**os.environ, "PYTHONPATH": f"{root}/clients/python/src"}

    def start(node: Any, *numbers: int) -> "subprocess.Popen[str]":
        words = [*command, str(folder / name), node.url, str(spool), *map(str, numbers)]
        return subprocess.Popen(words, env=environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)

    def record(node: Any, *numbers: int) -> str:
        return start(node, *numbers).communicate()[0].splitlines()[-1]

    def drain(node: Any) -> tuple[int, float]:
        heard: list[tuple[float, int]] = []

        def answer(batch: Any) -> Any:
            heard.extend([(time.time(), batch.events)] if batch.events else [])
            return stub.receipt(batch)

        node.answer, heir = answer, start(node, 0, 0, 0)
        while any(name.endswith((".new", ".sent")) for _, _, names in os.walk(spool) for name in names):
            time.sleep(0.3)
        heir.communicate()
        seconds = heard[-1][0] - heard[0][0]
        return round(sum(events for _, events in heard[:-1]) / seconds), round((len(heard) - 1) / seconds, 1)

    well, away, later = stub.StubNode(), stub.StubNode(), stub.StubNode()
    well.answer = stub.receipt
    figures = [f"connected {record(well, 150, 1000, 20)}", f"away {record(away, 120, 1000, 20)}", f"large {drain(away)[0]}/s"]
    record(later, 1, 100, 1)
    file = next(spool.rglob("*.new"))
    for number in range(99):
        shutil.copy(file, file.with_name(file.name.replace(file.name.split("-")[1], f"{number:016x}")))
    os.utime(file.parent, (0, 0))
    print(language, root, *figures, f"small {drain(later)[1]} files/s", sep=" | ", flush=True)


for _ in range(3):
    for language in "java", "python", "node":
        for checkout in sys.argv[1:]:
            with tempfile.TemporaryDirectory() as made:
                measure(checkout, language, Path(made))
