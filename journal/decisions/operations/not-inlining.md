# Callees that the compiler may not inline

Status: in force. The launcher names 29 patterns. C2 takes about a sixth less in a node's first minute and a quarter to a third less in the next half, at a lasting cost too small to tell.

## The problem

At 12 M events a second, the compilers took 0.36 of five nodes' 2.1 cores from 50 to 80 s after the load began. [Two earlier looks](../../measurements/compilers.md) found no option that was free.
