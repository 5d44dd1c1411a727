"""Checks a record against the statements in statements.md. Nothing here touches a cluster."""
