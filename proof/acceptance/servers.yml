# What scripts/test installs into .tools/servers: a database to copy, and a stand-in for AWS Glue.
# They are apart from environment.yml, since the stand-in and the stock readers need different releases of boto.
channels:
  - conda-forge
dependencies:
  - postgresql
  - moto
  - flask
  - flask-cors
