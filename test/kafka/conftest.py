"""Lets the tests import mock_issuer."""

import pathlib
import sys

sys.path.append(str(pathlib.Path(__file__).parents[1] / "issuer"))
