"""Leaves a node that does not even answer /readyz while another does. The Go client's quicker.go gives the reasons."""

import time
from collections.abc import Callable, Iterable
from concurrent.futures import FIRST_COMPLETED, Future, wait
from threading import Thread
from typing import TypeVar

# How long an attempt runs before a question, and how long a question gets before one more node is asked.
FIRST_QUIET, _QUESTION_GAP = 0.75, 0.2
QUESTION_TIMEOUT = 10.0

T = TypeVar("T")


class Outrun(Exception):
    """The node is silent, and another is ready."""


def in_background(work: Callable[..., T], *arguments: object) -> "Future[T]":
    """Unlike an executor's, this thread does not keep the program from ending."""
    future: Future[T] = Future()

    def run() -> None:
        try:
            future.set_result(work(*arguments))
        except Exception as error:  # noqa: BLE001, since whoever waits for the future gets it
            future.set_exception(error)

    try:
        Thread(target=run, daemon=True).start()
    except RuntimeError:  # A program that is ending can start no thread, and may still write.
        run()
    return future


def unless_outrun(attempt: Callable[[], T], quiet: float, url: str, others: list[str], is_ready: Callable[[str], bool | None]) -> T:
    """Returns what the attempt at url returns, or raises Outrun and lets it run on. is_ready gives None if nothing came from a node's machine."""
    if not others:
        return attempt()
    running = in_background(attempt)
    while not wait([running], quiet).done:
        if _is_outrun([running, _sign_of_life(url, is_ready)], others, is_ready):
            raise Outrun(f"{url} does not answer, although another node does")
    return running.result()


def _sign_of_life(url: str, is_ready: Callable[[str], bool | None]) -> Future:
    """A question that the network ends at once, as for an unreachable host, stays open for as long as one to a silent node."""

    def ask() -> None:
        ends = time.monotonic() + QUESTION_TIMEOUT
        if is_ready(url) is None:
            time.sleep(max(ends - time.monotonic(), 0))

    return in_background(ask)


def _is_outrun(own: list[Future], others: Iterable[str], is_ready: Callable[[str], bool | None]) -> bool:
    """One of own must end within twice the time that it would take to find a ready node, if that were the first to be asked."""
    began, unasked = time.monotonic(), iter(others)
    asked: dict[Future[bool | None], float] = {}
    while True:
        wait([*own, *asked], _QUESTION_GAP, FIRST_COMPLETED)
        if any(future.done() for future in own):
            return False
        now = time.monotonic()
        for question in [question for question in asked if question.done()]:
            took = now - asked.pop(question)
            if question.result():
                return not wait(own, max(began + 2 * (_QUESTION_GAP + took) - now, took), FIRST_COMPLETED).done
        if other := next(unasked, None):
            asked[in_background(is_ready, other)] = now
