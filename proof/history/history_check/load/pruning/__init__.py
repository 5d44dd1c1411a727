"""Tables that lose rows and columns while they are written and read: docs/removing-rows.md and docs/columns.md."""
