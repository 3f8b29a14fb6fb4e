"""Prints part of a row of each step."""

import sluice

for step in sluice.connect().reader("demo", "analysis"):
    print(f"step {step.number}:", *step["temp"][1, 2:5].astype(int))
    step.release()
