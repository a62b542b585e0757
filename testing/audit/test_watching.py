"""The judge of watchers catches each way of breaking a promise."""

import unittest

from history import SECOND
from watching import Told, Write, violations

WRITES = [Write("k", 9, 1 * SECOND), Write("k", 2, 10 * SECOND)]
FIRST = Told(2 * SECOND, {"k": 9})


def count(*record: Told, pauses: tuple[tuple[int, int], ...] = ()) -> int:
    return len(list(violations(WRITES, [FIRST, *record], list(pauses))))


class Judge(unittest.TestCase):
    def test_a_value_or_an_error_must_come_within_two_seconds(self) -> None:
        for versions in ({"k": 2}, None):
            self.assertEqual([count(Told(12 * SECOND + late, versions)) for late in (0, 1)], [0, 1])

    def test_an_error_excuses_nothing_after_the_next_answer(self) -> None:
        self.assertEqual(count(Told(3 * SECOND, None)), 0)
        self.assertEqual(count(Told(3 * SECOND, None), Told(4 * SECOND, {}, 4 * SECOND)), 1)

    def test_only_a_pause_at_the_time_excuses_silence(self) -> None:
        self.assertEqual([count(pauses=((start * SECOND, 14 * SECOND),)) for start in (11, 13)], [0, 1])

    def test_an_older_value_or_an_unknown_one_is_caught(self) -> None:
        for version in (9, 7, 0):
            self.assertEqual(count(Told(11 * SECOND, {"k": 2}), Told(20 * SECOND, {"k": version})), 1)

    def test_an_empty_reply_must_be_true_at_its_timeout(self) -> None:
        for timeout, wrong in [(10 * SECOND - 1, 0), (10 * SECOND + 1, 1)]:
            self.assertEqual(count(Told(11 * SECOND, {}, timeout), Told(12 * SECOND, {"k": 2})), wrong)
