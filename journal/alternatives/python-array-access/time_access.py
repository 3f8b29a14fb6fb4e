"""Times ways to describe 400 arrays. First: g++ -O2 -shared -fPIC $(python3-config --includes) e.cpp -o e.so"""

import e, numpy as np, timeit, ctypes as c

l = list(np.zeros((400, 1, 32, 32)))


class S(c.Structure):
    _fields_ = [
        ("n", c.c_char_p),
        ("t", c.c_int),
        ("a", c.c_int),
        ("s", c.c_void_p),
        ("c", c.c_void_p),
        ("d", c.c_void_p),
        ("st", c.c_void_p),
    ]


T = {np.dtype("f8"): 9}


def ct(l):
    keep = []
    p = (S * len(l))()
    for i, a in enumerate(l):
        x = a.ctypes
        sh = x.shape
        st = x.strides
        keep.append((sh, st))
        p[i] = S(
            "a".encode(),
            T[a.dtype],
            a.ndim,
            None,
            c.addressof(sh),
            x.data,
            c.addressof(st),
        )


print(np.__version__, "itemsize", e.itemsize(l[0]))
for n, f in dict(
    ctypes=ct,
    array=e.array,
    info=e.info,
    view=e.view,
    dtypestr=lambda l: [str(a.dtype) for a in l],
).items():
    print(
        n, min(timeit.repeat(lambda: f(l), number=20, repeat=20)) / 20 * 1e6, "us/400"
    )
