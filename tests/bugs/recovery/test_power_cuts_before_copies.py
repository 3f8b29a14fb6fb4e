"""The power fails at once, while the ledger's copies on disk may still be behind."""

from lab import THREE, Cluster, Lab, expect

DATA_LOST, TRY_AGAIN = 6, 75


def expect_news_of_step_0(cluster: Cluster) -> None:
    told = cluster.get(0, wait=10)
    hears_of_doubt = told.code == TRY_AGAIN and "one of those that were lost" in told.err
    expect(told.code == DATA_LOST or hears_of_doubt, told)


def test_a_power_cut_straight_after_the_first_put_needs_nobody(lab: Lab) -> None:
    cluster = lab.nodes(3)
    for node in THREE:
        cluster.start(node)
    cluster.put(0, b"acknowledged")
    cluster.power_off(*THREE)
    for node in THREE:
        cluster.start(node)
    expect(cluster.reaches(lambda now: now["protected"]), cluster.sluice("status"))
    expect_news_of_step_0(cluster)


def test_a_loss_can_be_accepted_straight_after_the_first_put(lab: Lab) -> None:
    cluster = lab.nodes(3)
    cluster.awaits_notes = False
    cluster.start_all()
    cluster.put(0, b"acknowledged")
    cluster.power_off(*THREE)
    cluster.wipe(1, 2)
    for node in THREE:
        cluster.start(node)
    cluster.accept_loss(1, 2)
    expect_news_of_step_0(cluster)


def test_down_spares_a_node_that_has_only_just_joined(lab: Lab) -> None:
    cluster = lab.nodes(3)
    cluster.awaits_notes = False
    cluster.start_all()
    cluster.start(3, "--host", "h0")
    cluster.await_protected(4)
    cluster.power_off(*range(4))
    copy = cluster.state_folder(3) / "ledger/ledger.copy"
    had_copy = copy.exists()
    down = cluster.sluice("down", "--dir", cluster.state_folder(3))
    expect(not had_copy or (down.code == 1 and copy.exists()), down)
    for node in range(4):
        cluster.start(node)
    expect(cluster.reaches(lambda now: now["protected"]), "the others needed its folder")
