"""What PyIceberg and Polars need to read straight from the store, from the variables that Tidewater's commands read.

Azure and Google Cloud are set up here for an emulator. On the clouds themselves, the libraries find their usual credentials.
"""

import json
import os
import time


def s3_settings() -> dict[str, str]:
    return {
        "s3.endpoint": os.environ["AWS_ENDPOINT_URL"],
        "s3.region": os.environ["AWS_REGION"],
        "s3.access-key-id": os.environ["AWS_ACCESS_KEY_ID"],
        "s3.secret-access-key": os.environ["AWS_SECRET_ACCESS_KEY"],
    }


def pyiceberg_store_settings(location: str) -> dict[str, str]:
    if location.startswith("abfss://"):
        # PyArrow's own reader, which PyIceberg may otherwise choose, cannot open these locations.
        settings = {"py-io-impl": "pyiceberg.io.fsspec.FsspecFileIO"}
        if endpoint := os.environ.get("AZURE_STORAGE_SERVICE_ENDPOINT"):
            account, key = endpoint.rpartition("/")[2], os.environ["AZURE_STORAGE_KEY"]
            settings["adls.connection-string"] = f"AccountName={account};AccountKey={key};BlobEndpoint={endpoint}"
        return settings
    if location.startswith("gs://") and (endpoint := os.environ.get("STORAGE_EMULATOR_HOST")):
        return {
            "gcs.service.host": endpoint,
            "gcs.oauth2.token": os.environ["GOOGLE_OAUTH_ACCESS_TOKEN"],
            "gcs.oauth2.token-expires-at": str(int(time.time() + 3600) * 1000),
        }
    return {}


def polars_store_settings(location: str) -> dict[str, str] | None:
    """Polars reads data files by itself, with settings of its own."""
    if location.startswith("abfss://") and (endpoint := os.environ.get("AZURE_STORAGE_SERVICE_ENDPOINT")):
        key = os.environ["AZURE_STORAGE_KEY"]
        return {"azure_endpoint": endpoint, "azure_storage_account_key": key, "allow_http": "true"}
    if location.startswith("gs://") and (endpoint := os.environ.get("STORAGE_EMULATOR_HOST")):
        nobody = {"client_email": "", "private_key": "", "private_key_id": "", "disable_oauth": True}
        return {"service_account_key": json.dumps({"gcs_base_url": endpoint, **nobody}), "allow_http": "true"}
    return None
