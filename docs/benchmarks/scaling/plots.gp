# The plots of docs/benchmarks/scaling.md, from the runs beside this file.
run(names) = "< ../../../scripts/scaling/csv " . names
set xlabel "seconds from the start of the load, to the window's end"
set ylabel "result after the window's end, s"
set yrange [0:*]
at = '(column("second") + 10)'
first = '(column("first_reader_ms") / 1000)'
last = '(column("last_reader_ms") / 1000)'
mark(second, text) = sprintf('set arrow from %f, graph 0 to %f, graph 1 nohead linecolor "#999999" dashtype 2; set label "%s" at %f, graph 0.96 right offset -0.4 font ",10"', second, second, text, second)

set output "thirty.svg"
set yrange [0:4.5]
set key bottom left
eval mark(30, "15 → 30 M/s")
do for [second in "120 160 200"] { eval mark(second + 0, "power loss") }
plot run("thirty.json") using @at:@first with linespoints title "50 machines, 60,000 sources"
unset arrow; unset label
set key top left

set output "nodes-1000.svg"
set yrange [0:18]
plot run("nodes-1000-again.json") using @at:@first with linespoints title "again: one zone of ten cut off, 120 to 160 s", \
     run("nodes-1000-zones.json") using @at:@first with linespoints title "earlier: one zone, 109 to 151 s", \
     run("nodes-1000.json") using @at:@first with linespoints title "earlier: no zones, 109 to 191 s"

set output "others.svg"
set yrange [0:2.2]
plot run("elastic.json") using @at:@first with linespoints title "doubled at 60 s, halved at 120 s", \
     run("far.json") using @at:@first with linespoints title "80 ms to the sources", \
     run("readers.json") using @at:@last with linespoints title "the last of 315 readers"

set output "rate.svg"
set xlabel "million events a second saved, for each machine; a point is a window"
set yrange [0:11]
each = '(column("saved_per_s") / column("servers") / 1e6)'
warm = '(column("second") < 40 ? NaN : column("first_reader_ms") / 1000)'
plot run("rate-5-?.json") using @each:@warm with points title "5 machines, four clusters", \
     run("rate-40.json") using @each:@warm with points title "40", \
     run("rate-80.json") using @each:@warm with points title "80"

set output "rate-again.svg"
plot run("rate-5-again-?.json") using @each:@warm with points title "eight clusters of 5", \
     run("rate-40-again.json") using @each:@warm with points title "the same machines as one of 40"

set output "sizing.svg"
set ylabel "cores for each machine"
set yrange [0:4]
cores(name) = column("second") < 40 ? NaN : column(name) / column("servers")
plot run("rate-5-[ac].json thirty.json rate-80.json") using @each:(cores("server_machine_cores")) with points title "whole machines", \
     "" using @each:(cores("server_process_cores")) with points title "Magpie's processes"

set output "nodes.svg"
set xlabel "nodes; a point is a healthy window"
set ylabel "count, or a second"
set logscale xy
set xrange [7:1400]
set yrange [10:100000]
healthy(name) = column("second") >= 60 && column("second") < 100 ? column(name) : NaN
sizes = run("nodes-10.json nodes-100.json nodes-1000-again.json")
plot sizes using "nodes":(healthy("zk_requests")) with points title "requests to ZooKeeper, from all nodes", \
     sizes using "nodes":(healthy("packets")) with points title "packets of the busiest node, dedicated voters apart", \
     sizes using "nodes":(healthy("connections")) with points title "most connections of such a node"
