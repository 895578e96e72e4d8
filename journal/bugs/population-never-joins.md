# `population-never-joins`

Mended. The lab left out a population whose `join_s` lay beyond `duration_s`, and passed the run.

A tester, a model, saw it once. Such a scenario is now refused, as one with a late fault is. The test is a row among the bad files of `testing/load/tests/play/files.rs`.
