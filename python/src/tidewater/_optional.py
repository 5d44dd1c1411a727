"""Libraries whose values the client takes, and which it never loads itself."""

import importlib
import sys
from typing import Any


def if_imported(name: str) -> Any:
    """The module, or None. Another thread may be halfway through importing it, as Arrow does pandas, so this waits."""
    return importlib.import_module(name) if sys.modules.get(name) else None
