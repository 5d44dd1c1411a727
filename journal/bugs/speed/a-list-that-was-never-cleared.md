# A list of tablets that was never cleared

"Keep tablets that only grow off the chores' agendas" gave the manifest a second list for each log object, and did not clear it. It grew by one entry for each append, and the loop walked all of it after every write.

Every test passed, and a thousand seeds too, since no answer was wrong. A benchmark showed it. Steady cores had fallen, but the checkpoint's median was worse in all three pairs (2.2, 3.0 and 2.5 s against 1.9, 2.3 and 1.8),
and the highest rate fell in each run's last seconds. I first blamed the starved load generator and the new rule for acknowledgements. A profile then had a tenth of the loop in `Backpressure.report`.
How much of the slower bursts it explains was not measured.

`AgendaTest` now requires that the list holds only the last object's tablets. The change was on the main line for half an hour, because I landed it on its tests and profiled it afterwards.
