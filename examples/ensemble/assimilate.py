"""An ensemble Kalman filter: corrects the forecasts of MEMBERS members by observations of x."""

import sys
import time

import numpy as np
from lorenz import forecast

import sluice

CYCLES, NOISE = 30, 0.5
members = int(sys.argv[1])
declaration = sluice.Declaration(
    [sluice.Array("states", "float64", (members, 3))], consumers={"members": members}
)
client = sluice.connect()
readers = [client.reader(f"member-{member}", "filter") for member in range(members)]


def open_forecast(reader: sluice.Reader, cycle: int) -> sluice.Step:
    while True:
        try:
            return reader.open(cycle)
        except (sluice.errors.ProducerLostError, sluice.errors.IncompleteError):
            time.sleep(0.1)  # That member is being started again.


random = np.random.RandomState(0)
truth = np.array([-6.0, -9.0, 20.0])
unguided = truth + 3.0
states = unguided + random.normal(0, 3, (members, 3))

with client.writer("analysis") as writer:
    for cycle in range(CYCLES):
        writer.put(cycle, {"states": states}, declaration)
        truth, unguided = forecast(truth), forecast(unguided)
        forecasts = [open_forecast(reader, cycle) for reader in readers]
        states = np.array([step["state"][:] for step in forecasts])

        observed = random.normal(truth[0], NOISE)
        with_x = np.cov(states.T)[0]
        gain = with_x / (with_x[0] + NOISE**2)
        states += np.outer(random.normal(observed, NOISE, members) - states[:, 0], gain)
        for step in forecasts:
            step.release()

        if cycle % 10 == 9:
            error, drift = (np.linalg.norm(one - truth) for one in (states.mean(0), unguided))
            print(f"cycle {cycle}: off by {error:.1f}, and by {drift:.0f} without observations")
