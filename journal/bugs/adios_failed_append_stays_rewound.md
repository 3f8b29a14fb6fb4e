# adios_failed_append_stays_rewound

**Found by** a model, reading the ADIOS2 plugin.

**How it showed.** An `Append` after a torn step rewound the stream, and then failed to open its writers. Every later one threw `rewound`.

**Cause.** The process remembered the new attempt only once all its writers were open, and so took its own rewind for another run's.

**Fix.** It remembers the attempt at once. If even the rewind's answer was lost, [its token](adios_append_in_turns.md) shows whose it was.

**Test.** `test_adios_failed_append_stays_rewound`.

**Cost.** None.
