"""Where a client's token comes from."""

import os
import re
from contextlib import suppress
from pathlib import Path


class Token:
    """The given token, or else that of `TIDEWATER_TOKEN_FILE` or `TIDEWATER_TOKEN`.

    A file is read for each new connection, so that a token can be replaced under a running job. While the file is
    missing, empty or garbled, the last token stays in use.
    """

    def __init__(self, given: str | None) -> None:
        named = None if given else os.environ.get("TIDEWATER_TOKEN_FILE")
        self._file = Path(named).absolute() if named else None
        self._text = _read(self._file) if self._file else (given or os.environ.get("TIDEWATER_TOKEN", "")).strip()
        self.source: Path | str = self._file or self._text
        """The file, or else the token itself. It is empty if there is neither."""

    def headers(self) -> dict[str, str]:
        with suppress(OSError, UnicodeError):
            # A pipe can be read only once.
            if self._file and self._file.is_file() and re.fullmatch("[!-~]+", text := _read(self._file)):
                self._text = text
        return {"Authorization": f"Bearer {self._text}"} if self._text else {}


def _read(file: Path) -> str:
    return file.read_text("utf-8-sig").strip()
