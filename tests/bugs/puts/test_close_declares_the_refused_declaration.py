"""A model whose last put was refused for its declaration can be corrected and launched again.

Cause: `DeclareUnmade` in src/client/writing/leasing.cpp declares the step with the declaration that
the put was refused for. The corrected one then gets `conflict`, which names no remedy.

Rule: a step that only a close has declared, and that has no put, binds no later declaration.
"""

import sluice
from lab import Lab, declaration, error_of, expect, filled, open_bug


@open_bug("close_declares_the_refused_declaration")
def test_close_declares_the_refused_declaration(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    writer = cluster.connect().writer("s")
    error = error_of(lambda: writer.put(0, filled(60), declaration(100, expected_bytes=50)))
    assert isinstance(error, sluice.errors.InvalidArgumentError)
    writer.close() if trigger else writer.detach()
    again = cluster.connect().writer("s")
    error = error_of(lambda: again.put(0, filled(60), declaration(100, expected_bytes=60)))
    expect(error is None, f"the corrected model is refused: {error!r}")
