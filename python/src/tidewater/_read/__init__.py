"""Takes checkpoints, and reads the rows of scans and receipts."""
