"""Draws a field as a map."""

from pathlib import Path

import numpy as np
from numpy.typing import NDArray
from PIL import Image, ImageDraw
from tides import Field

SEA = np.array([(8, 29, 88), (34, 94, 168), (29, 165, 192), (150, 215, 180), (255, 255, 190)])
LAND = (205, 194, 165)
ZOOM = 2


def colours(share: Field) -> NDArray[np.uint8]:
    """The colours of values from 0 to 1."""
    stops = np.linspace(0, 1, len(SEA))
    return np.stack([np.interp(share, stops, part) for part in SEA.T], axis=-1).astype(np.uint8)


def draw(speed: Field, land: NDArray[np.bool_], path: Path) -> None:
    """Saves a map of current speed, with north up and a scale in the north-east."""
    top = float(np.percentile(speed[~land], 99.5))
    pixels = colours(speed / top)
    pixels[land] = LAND
    image = Image.fromarray(pixels[::-1].repeat(ZOOM, axis=0).repeat(ZOOM, axis=1))

    left, width = image.width - 260, 220
    image.paste(Image.fromarray(colours(np.tile(np.linspace(0, 1, width), (12, 1)))), (left, 50))
    pen = ImageDraw.Draw(image)
    pen.text((left, 32), "Peak tidal current (m/s)", fill="black")
    pen.text((left, 66), "0", fill="black")
    pen.text((left + width - 18, 66), f"{top:.1f}", fill="black")
    image.save(path, optimize=True)
