# N304: Flink 2.2's batch jobs were refused if a checkpoint interval was set

An independent model-run test of the connectors found it. The refusal of at-least-once checkpoints caused it, so no release had it.

**Cause.** Flink's getter gives `AT_LEAST_ONCE` for a batch job. **Fix.** The sink reads the setting itself, and does not check a job in batch mode.

**Test.** A new case of `test_the_sql_recipe_stores_its_rows_when_the_input_ends` in `test_flink.py` failed before.
