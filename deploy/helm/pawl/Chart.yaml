apiVersion: v2
name: pawl
description: A replicated register store whose replicas do not trust their own disks
version: 0.6.0-dev
appVersion: 0.6.0-dev
kubeVersion: ">=1.29.0-0"
