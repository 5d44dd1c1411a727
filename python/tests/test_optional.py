"""A library that another thread is importing."""

import importlib
import sys
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path
from threading import Event
from types import SimpleNamespace

import pytest

from tidewater._values._frames import is_frame_of


def test_a_half_imported_library_is_waited_for(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    gate = SimpleNamespace(reached=Event(), opened=Event())
    monkeypatch.setitem(sys.modules, "gate", gate)
    monkeypatch.syspath_prepend(tmp_path)
    (tmp_path / "slow_frames.py").write_text("import gate\ngate.reached.set()\ngate.opened.wait()\nDataFrame = list\n")
    with ThreadPoolExecutor(2) as threads:
        threads.submit(importlib.import_module, "slow_frames")
        gate.reached.wait()
        asked = threads.submit(is_frame_of, "slow_frames", [])
        wait([asked], timeout=0.2)  # gives a wrong answer its chance
        gate.opened.set()
        assert asked.result()
