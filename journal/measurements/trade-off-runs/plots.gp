# Each dot is one run of runs.csv.
set terminal svg size 900,280 font "sans-serif,11" background "white" noenhanced
set yrange [0:*]
set offsets 0, 0, graph 0.1, 0
unset key

# One panel: the column c of the series s, for each of the variants.
figure(s, v, c) = strcol("series") eq s && strcol("variant") eq v ? column(c) * scale : NaN
panel = 'plot [0.5:|variants| + 0.5] for [i=1:|variants|] "runs.csv" \
  using (i):(figure(s, variants[i], c)):xtic(variants[i]) linetype i pointsize 0.8'
scale = 1

set output "spread.svg"
array variants[3] = ["spread 1", "spread 16", "spread 256"]
set multiplot layout 1,3
set title "Server cores"; s = "spread"; c = "server_cores"; @panel
set title "Ack p99, ms"; c = "ack_p99"; @panel
set title "Worst freshness through kills, ms"; s = "spread-kill"; c = "fresh_max"; @panel
unset multiplot

set output "logs.svg"
array variants[3] = ["4 logs", "16 logs", "256 logs"]
set multiplot layout 1,3
set title "Server cores"; s = "logs"; c = "server_cores"; @panel
set title "Worst freshness, ms"; c = "fresh_max"; @panel
set title "Worst freshness through kills, ms"; s = "logs-kill"; @panel
unset multiplot

set output "trees.svg"
array variants[4] = ["per type", "chain", "balanced", "flat"]
set multiplot layout 1,3
set title "Median freshness, ms"; s = "trees"; c = "fresh_p50"; @panel
set title "Fold CPU for a window, ms"; c = "fold_cpu_ms"; @panel
set title "Sent to the root, KB"; c = "root_bytes"; scale = 0.001; @panel
unset multiplot

set output "latency.svg"
array variants[2] = ["GK + histogram", "histogram"]
set multiplot layout 1,3
c = "latency_width"; scale = 100; set yrange [0:0.7]; unset offsets
do for [kind in "reference narrow cliff"] {
  set title "Mean interval, %: " . kind; s = "latency-" . kind; @panel
}
unset multiplot

set output "rounds.svg"
set terminal svg size 900,320 font "sans-serif,11" background "white" noenhanced
array variants[2] = ["one round", "two rounds"]
kinds = "equal-25k equal-90k equal-1m zipf-0.3 zipf-0.5 zipf-0.8 flood"
byTraffic = 'plot [0.5:words(kinds) + 0.5] for [k=1:words(kinds)] for [i=1:2] "runs.csv" \
  using (k + (i - 1.5) * 0.3):(figure("rounds-" . word(kinds, k), variants[i], c)) \
  linetype i pointsize 0.8 title (k == 1 ? variants[i] : "")'
set xtics () rotate by 30 right
do for [k=1:words(kinds)] { set xtics add (word(kinds, k) k) }
scale = 1
set multiplot layout 1,2
set title "Certain merchants in the worst window"; c = "certain"; set yrange [-5:105]; @byTraffic
set key bottom left
set title "Median freshness, ms"; c = "fresh_p50"; set yrange [0:1100]; @byTraffic
unset multiplot
