apiVersion: v2
name: pawl
description: A replicated register store whose replicas do not trust their own disks
version: 0.5.0
appVersion: 0.5.0
kubeVersion: ">=1.29.0-0"
