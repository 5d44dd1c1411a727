"""Drives a cluster and records what happens. Nothing here judges a reply."""
