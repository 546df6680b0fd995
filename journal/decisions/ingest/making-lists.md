# Making and shipping lists of names

Status: in force.
