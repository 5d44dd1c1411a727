"""Reaches the store, with the keys and the endpoint in the variables and no others."""

import os
import time
from typing import Any


def iceberg_properties() -> dict[str, str] | None:
    azure, key = os.environ.get("AZURE_STORAGE_SERVICE_ENDPOINT"), os.environ.get("AZURE_STORAGE_KEY")
    if azure and key:
        account = azure.rpartition("/")[2]
        access = f"AccountName={account};AccountKey={key};BlobEndpoint={azure}"
        return {"adls.connection-string": access, "py-io-impl": "pyiceberg.io.fsspec.FsspecFileIO"}
    s3 = _s3_properties()
    google, token = os.environ.get("STORAGE_EMULATOR_HOST"), os.environ.get("GOOGLE_OAUTH_ACCESS_TOKEN")
    if s3 and google and token:
        expiry = str(int(time.time() + 86_400) * 1000)
        return s3 | {"gcs.service.host": google, "gcs.oauth2.token": token, "gcs.oauth2.token-expires-at": expiry}
    return s3


def _s3_properties() -> dict[str, str] | None:
    variables = {
        "s3.access-key-id": "AWS_ACCESS_KEY_ID",
        "s3.secret-access-key": "AWS_SECRET_ACCESS_KEY",
        "s3.session-token": "AWS_SESSION_TOKEN",
        "s3.endpoint": "AWS_ENDPOINT_URL",
        "s3.region": "AWS_REGION",
    }
    found = {key: os.environ[name] for key, name in variables.items() if name in os.environ}
    if "s3.access-key-id" not in found or "s3.secret-access-key" not in found:
        return None
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    return {"s3.region": "us-east-1", "s3.connect-timeout": "3", "s3.request-timeout": "5"} | found


def table_objects(store: str, properties: dict[str, str]) -> list[str]:
    """Lists the packs, data files, metadata and trash under a cluster's prefix."""
    files, prefix = _open(store.rstrip("/"), properties)
    return [key for name in ("objects", "trash") for key in _keys(files, f"{prefix}/{name}")]


def ids_in(keys: list[str], properties: dict[str, str]) -> set[int]:
    from pyarrow import parquet

    ids: set[int] = set()
    for key in keys:
        files, path = _open(f"s3://{key}", properties)
        try:
            ids.update(parquet.ParquetFile(files.open_input_file(path)).read(["id"])["id"].to_pylist())
        except OSError:
            if files.get_file_info(path).is_file:
                raise
    return ids


def ruin_folder_of(location: str, properties: dict[str, str]) -> bool:
    """Overwrites every object beside this one, and says whether the store let it."""
    files, folder = _open(location.rpartition("/")[0], properties)
    try:
        for key in _keys(files, folder):
            with files.open_output_stream(key) as ruined:
                ruined.write(b"ruined")
    except OSError:
        return False
    return True


def _open(location: str, properties: dict[str, str]) -> tuple[Any, str]:
    from pyiceberg.io.pyarrow import PyArrowFileIO

    # The blob service has the same objects under both schemes, and lists them only in S3's way.
    scheme, bucket, path = PyArrowFileIO.parse_location(location.replace("gs://", "s3://"))
    if scheme == "abfss":
        from adlfs import AzureBlobFileSystem
        from pyarrow.fs import FSSpecHandler, PyFileSystem

        blobs = AzureBlobFileSystem(connection_string=properties["adls.connection-string"], skip_instance_cache=True)
        return PyFileSystem(FSSpecHandler(blobs)), bucket.partition("@")[0] + path.removeprefix(bucket)
    return PyArrowFileIO(properties).fs_by_scheme(scheme, bucket), path


def _keys(files: Any, folder: str) -> list[str]:
    from pyarrow.fs import FileSelector

    entries = files.get_file_info(FileSelector(folder, allow_not_found=True, recursive=True))
    return [entry.path for entry in entries if entry.is_file]
