# Gives each node a name of its own.
apiVersion: v1
kind: Service
metadata:
  name: tidewater-nodes
spec:
  clusterIP: None
  # A node is ready only once the others have reached it, so its name must resolve before that.
  publishNotReadyAddresses: true
  selector:
    app: tidewater
  ports:
    - name: https
      port: 7400
