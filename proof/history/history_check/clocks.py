"""Sets a process's clock wrong, with libfaketime."""

import subprocess


def wrong_clock(seconds: int) -> dict[str, str]:
    """The variables to start it with. The `faketime` command would stand between us and it, and take its signals."""
    library = subprocess.check_output(["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"], text=True).strip()
    steady_timers = {"FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0"}
    return {"LD_PRELOAD": library, "FAKETIME": f"{seconds:+}"} | steady_timers
