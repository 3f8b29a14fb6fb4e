"""Prints the top level of each step in global order, and the next along a section."""

import sluice

section = sluice.IndexList([9, 4, 11, 4])
for step in sluice.connect().reader("mesh", "analysis"):
    print("surface:", *step["temp"][:, 0].astype(int))
    print("section:", *step["temp"][section, 1].astype(int))
    step.release()
