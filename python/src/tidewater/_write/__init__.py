"""Stores rows exactly once, through streams and transactions."""
