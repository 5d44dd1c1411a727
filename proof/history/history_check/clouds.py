"""How a cluster on this machine names and reaches its buckets, on each kind of store."""

from dataclasses import dataclass

AZURE_ACCOUNT, AZURE_KEY = "tidewater", "bm90LWEtc2VjcmV0"  # those of scripts/azurite.py

# A reader that overlooks its key then fails, and does not ask the machine for an identity.
NO_METADATA = {"AZURE_TOKEN_CREDENTIALS": "EnvironmentCredential", "NO_GCE_CHECK": "true"}

# These need the blob service's admin routes, or its folder.
NOT_ON_AZURITE = {"cut", "cut the placer", "false successes", "kill the store", "copy"}


@dataclass(frozen=True)
class Cloud:
    name: str

    @property
    def is_azure(self) -> bool:
        return self.name == "azure"

    def url(self, bucket: str, prefix: str) -> str:
        top = {
            "s3": f"s3://{bucket}",
            "google": f"gs://{bucket}",
            "azure": f"abfss://{bucket}@{AZURE_ACCOUNT}.dfs.core.windows.net",
        }
        return f"{top[self.name]}/{prefix}"

    def endpoint(self, origin: str) -> str:
        return f"{origin}/{AZURE_ACCOUNT}" if self.is_azure else origin

    def variables(self, key_id: str, endpoint: str) -> dict[str, str]:
        """The blob service tells its clients apart by their key's id, or by their token."""
        if self.is_azure:
            return {"AZURE_STORAGE_SERVICE_ENDPOINT": endpoint, "AZURE_STORAGE_KEY": AZURE_KEY} | NO_METADATA
        keys = {"AWS_ACCESS_KEY_ID": key_id, "AWS_SECRET_ACCESS_KEY": "unused", "AWS_REGION": "us-east-1"}
        keys |= {"AWS_ENDPOINT_URL": endpoint, "AWS_EC2_METADATA_DISABLED": "true"}
        google = {"STORAGE_EMULATOR_HOST": endpoint, "GOOGLE_OAUTH_ACCESS_TOKEN": key_id} | NO_METADATA
        return keys | google if self.name == "google" else keys
