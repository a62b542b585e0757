{{- /* A StatefulSet for each node, so that a pod has only its own keys, runs in its own zone, and can be retired alone. */}}
{{- $labels := include "pawl.labels" (list . "node") }}
{{- $all := .Values.node }}
{{- $installed := lookup "apps/v1" "StatefulSet" .Release.Namespace "" }}
{{- range dig "items" list $installed }}
{{- $number := dig "spec" "selector" "matchLabels" "pawl/node" "" . }}
{{- if and (eq .metadata.name (print $.Release.Name "-" $number)) (ge (atoi $number) (len $.Values.nodes)) .spec.replicas }}
{{- fail (printf "%s is running, and `nodes` has no entry for it. Use values that list every node" .metadata.name) }}
{{- end }}
{{- end }}
{{- /* Taking an entry out shifts a live node's entry onto a retired node, and perhaps a retired one's onto a live node. */}}
{{- $started := "" }}
{{- $ended := "" }}
{{- range $number, $node := .Values.nodes }}
{{- $name := printf "%s-%d" $.Release.Name $number }}
{{- if and (hasKey $node "number") (ne (int $node.number) $number) }}
{{- fail (printf "the entry with `number: %d` is in the place of node %d. Put back any entry that was taken out of `nodes`" (int $node.number) $number) }}
{{- end }}
{{- /* `helm template` and Argo CD see no cluster, so only its number shows that a retired entry has not shifted. */}}
{{- if and $node.retired (not $installed) (not (hasKey $node "number")) }}
{{- fail (printf "these values would end %s. If that is the node that you retired, add `number: %d` to its entry" $name $number) }}
{{- end }}
{{- with lookup "apps/v1" "StatefulSet" $.Release.Namespace $name }}
{{- if and .spec.replicas $node.retired }}{{ $ended = $name }}{{ end }}
{{- if not (or .spec.replicas $node.retired) }}{{ $started = $name }}{{ end }}
{{- end }}
{{- end }}
{{- if and $started $ended }}
{{- fail (printf "these values would end %s and start %s again. Put back any entry that was taken out of `nodes`, even a retired node's. If you mean both, start the one in an upgrade of its own" $ended $started) }}
{{- end }}
{{- /* Without these, Kubernetes deletes every pod of a zone that has been cut off for five minutes, whatever the budget. */}}
{{- $tolerations := list }}
{{- range list "unreachable" "not-ready" }}
{{- $tolerations = append $tolerations (dict "key" (print "node.kubernetes.io/" .) "operator" "Exists" "effect" "NoExecute") }}
{{- end }}
{{- range $number, $node := .Values.nodes }}
{{- $name := printf "%s-%d" $.Release.Name $number }}
{{- /* A rollback to before a growth would otherwise delete all the added nodes at once. */}}
{{- $annotations := empty $node.retired | ternary (include "pawl.keep" $ | fromYaml) dict | toJson }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
  annotations: {{ $annotations }}
spec:
  # A node becomes ready only by talking to its peers and the operator.
  publishNotReadyAddresses: true
  selector: {{- $labels | nindent 4 }}
    pawl/node: "{{ $number }}"
  ports:
    - {name: clients, port: {{ add $all.basePort 0 }}}
    - {name: peers, port: {{ add $all.basePort 1 }}}
    - {name: http, port: {{ add $all.basePort 2 }}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
    pawl/node: "{{ $number }}"
  annotations: {{ $annotations }}
spec:
  # Never more: a second pod would be a clone of the first.
  replicas: {{ empty $node.retired | ternary 1 0 }}
  serviceName: {{ $name }}
  # An upgrade restarts nothing. deploy/helm/restart then evicts the pods in turn, which the budget governs.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
      pawl/node: "{{ $number }}"
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
        pawl/node: "{{ $number }}"
      annotations: {{ toJson $all.podAnnotations }}
    spec:
      {{- include "pawl.pod" $ | nindent 6 }}
      terminationGracePeriodSeconds: 40
      priorityClassName: {{ quote $all.priorityClassName }}
      tolerations: {{ concat $tolerations ($all.tolerations | default list) | toJson }}
      nodeSelector: {{ merge (empty $node.zone | ternary dict (dict $all.zoneLabel $node.zone)) $all.nodeSelector | toJson }}
      {{- if $all.onePerMachine }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- $labels | nindent 18 }}
      {{- end }}
      containers:
        - name: node
          {{- include "pawl.container" $ | nindent 10 }}
          command: [/usr/bin/pawl-node]
          args:
            - --dir=/var/lib/pawl
            - --max-memory={{ div $all.memoryMiB 2 }}
            - --log-json
            {{- if $all.auditVolume }}
            - --audit-log=/var/log/pawl/audit-{{ $name }}.jsonl
            {{- end }}
            {{- range $all.extraArgs }}
            - {{ quote . }}
            {{- end }}
          ports:
            - {name: clients, containerPort: {{ add $all.basePort 0 }}}
            - {name: peers, containerPort: {{ add $all.basePort 1 }}}
            - {name: http, containerPort: {{ add $all.basePort 2 }}}
          # There is no liveness probe: one stall could fail it on many nodes, and their memory is the only trusted copy.
          readinessProbe:
            httpGet: {path: /readyz/disk, port: http}
            periodSeconds: 1
            failureThreshold: 1
          resources:
            requests: {cpu: {{ quote $all.cpu }}, memory: {{ int $all.memoryMiB }}Mi}
            limits: {memory: {{ int $all.memoryMiB }}Mi}
          volumeMounts:
            - {name: folder, mountPath: /var/lib/pawl, readOnly: true}
            {{- if not $node.notary }}
            - {name: state, mountPath: /var/lib/pawl/state}
            {{- end }}
            {{- if $all.auditVolume }}
            - {name: audit, mountPath: /var/log/pawl}
            {{- end }}
      volumes:
        {{- with $all.auditVolume }}
        - {{ merge (dict "name" "audit") . | toJson }}
        {{- end }}
        - name: folder
          secret: {secretName: {{ $name }}, defaultMode: 0440}
  {{- if not $node.notary }}
  volumeClaimTemplates:
    - metadata: {name: state}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $all.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ quote $all.storage }}}
  {{- end }}
{{- end }}
