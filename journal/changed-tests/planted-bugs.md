# Planted bugs

- **`TestCaught` in test/planted is gone, with its 639 patches.** It demanded that a named test fail for each patch. Those tests all stay.
  It checked the tests, and was no fault test. `TestEachRuleHasAPlantedBug` now demands a planted bug for each rule of the simulator, and eight bugs are new.
- **Six tests in test/sim are now one table,** `TestPlantedBugsAreCaught`. The other five were `TestPlantedBugsInAlterationsAreCaught`, `TestPlantedBugsAtTheKafkaDoorAreCaught`,
  `TestAHolderThatOverlooksADeleteIsCaught`, `TestARequestThatLosesItsStartIsCaught` and `TestWrongQuorumsAreCaught`. All 28 bugs keep their rule and their drawn scripts.
  - Each search may now use over 20,000 seeds. The five had 200 to 6,000.
  - A catch counts only if the same run passes without the bug. That is new.
  - Below `-seeds 2000`, `AnyAck` and `NeverIsolated` get a script that is aimed at them, because the drawn scripts need 1,843 and 1,287 seeds. `make sim` still uses the drawn ones.

The reasons are in [r5-planted-bugs](../r5-planted-bugs.md).

Checked: not yet
