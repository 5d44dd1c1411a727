# The one address that jobs need.
apiVersion: v1
kind: Service
metadata:
  name: tidewater
spec:
  selector:
    app: tidewater
  ports:
    - name: https
      port: 7400
