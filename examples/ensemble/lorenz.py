"""The model: Lorenz's three equations of convection, which are chaotic."""

import numpy as np
from numpy.typing import NDArray


def forecast(state: NDArray[np.float64]) -> NDArray[np.float64]:
    """The state one cycle later."""
    for _ in range(50):
        x, y, z = state
        state = state + 0.004 * np.array([10 * (y - x), x * (28 - z) - y, x * y - 8 / 3 * z])
    return state
