apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: tidewater
spec:
  maxUnavailable: 1
  selector:
    matchLabels:
      app: tidewater
