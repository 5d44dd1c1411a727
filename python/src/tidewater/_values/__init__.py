"""Turns a job's dicts and frames into batches that a node accepts."""
