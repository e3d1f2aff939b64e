"""Prints the schedule of one overhead pass between two ground stations. docs/hardware.md has the numbers' source.

python make_pass.py > pass.csv
"""

from math import cos, exp, hypot, pi, radians, sin, sqrt

# From the source, in metres, seconds and radians.
HEIGHT = 400e3
EARTH_RADIUS = 6371e3
EARTH_GM = 6.67408e-11 * 5.972e24
LIGHT_SPEED = 3e8
WAVELENGTH = 780e-9
DIVERGENCE = 3e-6  # half the beam's angle
POINTING_ERROR = 1e-6  # a standard deviation
TELESCOPE_RADIUS = 0.5
ZENITH_TRANSMISSION = 0.8
EFFICIENCY = 0.8 * 0.7  # of the memory and the detector
DARK_COUNTS = 1e-6

# Chosen here. The Earth does not turn.
STATIONS = {"west": -500e3, "east": 500e3}  # along the ground track
LOWEST_ELEVATION = radians(20)
SECONDS = 120  # the satellite is midway between the stations after half of them

ORBIT = EARTH_RADIUS + HEIGHT


def cells(place, second):
    angle = sqrt(EARTH_GM / ORBIT**3) * (second - SECONDS / 2) - place / EARTH_RADIUS
    above = ORBIT * cos(angle) - EARTH_RADIUS
    distance = hypot(above, ORBIT * sin(angle))
    delay_ms = f"{1000 * distance / LIGHT_SPEED:.3f}"
    if above / distance < sin(LOWEST_ELEVATION):
        return 0, "", delay_ms, delay_ms
    # Pointing errors leave a Gaussian beam Gaussian, and widen it.
    waist = hypot(WAVELENGTH / (pi * DIVERGENCE), DIVERGENCE * distance, 2 * POINTING_ERROR * distance)
    caught = 1 - exp(-2 * (TELESCOPE_RADIUS / waist) ** 2)
    detected = EFFICIENCY * caught * ZENITH_TRANSMISSION ** (distance / above)
    click = 1 - (1 - detected) * (1 - DARK_COUNTS) ** 2
    werner = detected * (1 - DARK_COUNTS) / click
    return f"{click:.5f}", f"{(1 + 3 * werner) / 4:.5f}", delay_ms, delay_ms


print("at_ms,a,b,link_success,link_fidelity,delay_ab_ms,delay_ba_ms")
for second in range(SECONDS):
    for station, place in STATIONS.items():
        print(1000 * second, "satellite", station, *cells(place, second + 0.5), sep=",")
