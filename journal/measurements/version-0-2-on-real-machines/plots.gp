set ylabel "seconds after the window's end"
set yrange [0:*]

set output "healthy.svg"
set title "300 healthy windows"
set xlabel "minutes"
set yrange [0:1.2]
set key bottom right
plot "healthy.csv" using 1:($2/1000) with points title "result", 0.5 linetype 6 dashtype 2 title "grace"

set output "faults.svg"
set title "32 faults of one machine, at a window's close"
set xlabel "the fault, in seconds after the window's end"
set yrange [0:4.2]
set xrange [-1.3:0.6]
set key at graph 0.1,0.62 left top
plot for [fault in "'power cut' pause 'cut off' 'slow disk'"] "faults.csv" \
  using 5:(strcol(2) eq fault ? $6/1000 : NaN) with points pointsize 0.9 title fault, \
  3 linetype 6 dashtype 2 notitle

set output "rolling.svg"
set title "Every node is restarted twice, one every 40 s"
set xlabel "seconds"
set xrange [*:*]
set yrange [0:2]
plot "rolling.csv" using 1:($2/1000) with linespoints notitle, 1.5 linetype 6 dashtype 2 notitle

set output "memory.svg"
set title "Resident memory of each node, while it also serves the replay"
set xlabel "minutes"
set ylabel "MiB"
set yrange [0:1600]
plot for [node=2:6] "memory.csv" using 1:node with lines notitle
