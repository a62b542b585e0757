# A pod with a proxy of its own at 127.0.0.1:6379. Copy the init container, the volume and fsGroup into your pod,
# and name your images. The proxy is ready before your program starts, and stops after it.
apiVersion: v1
kind: Pod
metadata:
  name: app
spec:
  securityContext:
    runAsNonRoot: true
    fsGroup: 65532
    seccompProfile: {type: RuntimeDefault}
  initContainers:
    - name: pawl-proxy
      image: registry.example.net/pawl:0.6.0-dev
      restartPolicy: Always
      args: [proxy, --dir=/etc/pawl, --user=reader, "--metrics=0.0.0.0:6380", --log-json]
      ports:
        - {name: pawl-http, containerPort: 6380}
      startupProbe:
        httpGet: {path: /readyz, port: pawl-http}
        periodSeconds: 1
        failureThreshold: 300
      securityContext:
        allowPrivilegeEscalation: false
        readOnlyRootFilesystem: true
        capabilities: {drop: [ALL]}
      volumeMounts:
        - {name: pawl-clients, mountPath: /etc/pawl/clients, readOnly: true}
  containers:
    - name: app
      image: registry.example.net/app
      securityContext:
        allowPrivilegeEscalation: false
        capabilities: {drop: [ALL]}
  volumes:
    - name: pawl-clients
      secret: {secretName: pawl-clients, defaultMode: 0440}
