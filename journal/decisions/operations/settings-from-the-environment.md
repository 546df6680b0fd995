# Settings from the environment

Status: in force. A variable for each key, typed by the reader's question. Unknown ones only warn.

## The problem

The replicas of a container share one file, but a node's id had to be in its file.

## What a value means

A variable has no type. Guessing one from its text would make `MAGPIE_ID=1` a number and `MAGPIE_ZONE=true` a flag, and a table of types would repeat the reader.
So `TomlTable` looks the variable up when the reader asks for a key, and the question gives the type. A new key needs no further code.

## Variables that are no settings

An unknown key in the file stops the node. I wanted the same for variables, but the prefix is not ours alone. For a service named `magpie`, Kubernetes sets `MAGPIE_SERVICE_HOST` and even `MAGPIE_PORT=tcp://10.0.0.1:7401`,
and users have their own, such as `MAGPIE_VERSION`. Nodes that run today would have stopped. So those of Kubernetes are skipped, and the rest get a warning.

Local clusters remove the variables. Otherwise `magpie demo` in a node's container would start three nodes on that node's data folder.
