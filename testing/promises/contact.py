"""Schedules in a game with contact. `--contact` gives any other schedule the same game and judges."""

from cluster import Cluster
from packets import mangled
from schedules import pause, schedule, single
from views import views_deposed, views_restart


@schedule(contact=True)
def contact_calm(c: Cluster) -> None:
    pause(c, 12)


@schedule(contact=True)
def contact_single(c: Cluster) -> None:
    single(c)


@schedule(contact=True, followers=2)
def contact_deposed(c: Cluster) -> None:
    views_deposed(c)


@schedule(contact=True)
def contact_views(c: Cluster) -> None:
    views_restart(c)


@schedule(contact=True, followers=2)
def contact_mangled(c: Cluster) -> None:
    mangled(c)
