# The look that all plots share. scripts/plots reads this first.
set terminal svg size 760,320 font "sans-serif,12" background "white" noenhanced
set datafile separator ","
set datafile columnheaders
set border 3 linecolor "#888888"
set tics nomirror
set grid ytics linecolor "#dddddd" dashtype 1
set key top left reverse Left
set style fill solid noborder
do for [i=1:6] {
  set linetype i linecolor rgb word("#0072b2 #d55e00 #009e73 #cc79a7 #e69f00 #555555", i) linewidth 2 pointtype 7 pointsize 0.6
}
