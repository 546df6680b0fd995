apiVersion: v2
name: magpie
description: A Magpie cluster with TLS and tokens
version: 0.1.0
kubeVersion: ">=1.27.0-0"
