"""Carries calls to the right node: connections, routes and retries."""
