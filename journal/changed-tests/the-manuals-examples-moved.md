# The manual's examples moved

- `test_the_readme_works` also ran the one shell block of `docs/api.md`: a numbered write of CSV to the second node, and a filtered read from the third. That block is now in the tutorial, unchanged.
  The new `test_the_tutorial_works` runs it among the tutorial's other steps, with the same checks and time limit.
- `test_the_examples_in_the_documentation` reads the same three blocks from `docs/engines.md`.
- `TestTheRowsOfAMistakenDeleteComeBack` and `TestTheRowsOfAMistakenRuleComeBack` read the same commands from `docs/tables.md`.

An independent check of `d1fa14c7` read these changes, and found the tests as strict as before. The moved block is the same, as are its checks and the limit of 120 s.
