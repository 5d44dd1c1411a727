"""A checkpoint that PyIceberg and Polars can read."""

import time

import tidewater


def readable_checkpoint(client: tidewater.Client, table: str) -> tidewater.Receipt:
    """After a change of columns they would misread older files, so this waits until those have been written again."""
    while (receipt := client.checkpoint(table)).metadata_location.startswith("checkpoint-again://"):
        time.sleep(1)
    return receipt
