# Planted bugs

- **`TestCaught` in test/planted is gone, with its 639 patches.** It demanded that a named test fail for each patch. Those tests all stay.
  It checked the tests, and was no fault test. `TestEachRuleHasAPlantedBug` now demands a planted bug for each rule of the simulator, and eight bugs are new.
- **Six tests in test/sim are now one table,** `TestPlantedBugsAreCaught`. The other five were `TestPlantedBugsInAlterationsAreCaught`, `TestPlantedBugsAtTheKafkaDoorAreCaught`,
  `TestAHolderThatOverlooksADeleteIsCaught`, `TestARequestThatLosesItsStartIsCaught` and `TestWrongQuorumsAreCaught`. All 28 bugs keep their rule and their drawn scripts.
  - Each search may now use over 20,000 seeds. The five had 200 to 6,000.
  - A catch counts only if the same run passes without the bug. That is new.
  - Below `-seeds 2000`, `AnyAck` and `NeverIsolated` get a script that is aimed at them, because the drawn scripts need 1,843 and 1,287 seeds. `make sim` still uses the drawn ones.

The reasons are in [r5-planted-bugs](../r5-planted-bugs.md).

Checked by someone who did not write the change: the simulator's 28 bugs keep their rules, but their searches may be up to 100 times as long, so a sweep that has become worse at finding one is noticed later. Removing test/planted is **weaker**: no fault test has changed, but nothing shows any more that the tests outside the simulator can fail.
