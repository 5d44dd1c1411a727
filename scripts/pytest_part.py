"""A pytest plugin that runs part K of N of the tests, so that scripts/test can run a long file's parts side by side."""

import pytest


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--part", default="1/1", metavar="K/N")


def pytest_collection_modifyitems(
    config: pytest.Config, items: list[pytest.Item]
) -> None:
    part, parts = map(int, config.getoption("part").split("/"))
    items[:] = items[part - 1 :: parts]
