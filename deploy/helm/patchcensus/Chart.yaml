apiVersion: v2
name: patchcensus
description: Exact landscape metrics of land-cover maps of any size
version: 1.0.0
kubeVersion: ">=1.27.0-0"
