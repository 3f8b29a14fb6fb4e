#!/usr/bin/env python3
"""census.py CARD FILE: notes each TCP packet that passes the card, and what it is for."""
import ctypes, socket, struct, sys

REQUESTS = "ping cancel command begin open locate survey barrier".split()
REPLIES = "pong error outcome grant opened plan status map shunning".split()
DATA = "ping store read read check notice probe".split()


def varint(data, at):
    value = shift = 0
    while True:
        value |= (data[at] & 127) << shift
        at, shift = at + 1, shift + 7
        if data[at - 1] < 128:
            return value, at


def kind_in(head, field, names):
    at = 0
    while True:
        key, at = varint(head, at)
        value, at = varint(head, at)
        if key == 2 * field + 1:
            return names[head[at]]
        at += value * (key % 2)


def sort(payload, control, outward):
    kinds = []
    try:
        while len(payload) > 8:
            head_bytes, body_bytes = struct.unpack_from("<II", payload)
            head, payload = payload[8:8 + head_bytes], payload[8 + head_bytes + body_bytes:]
            if head_bytes > 1 << 16 or body_bytes > 1 << 22:
                return "bytes"
            if head[1:7] == b"sluice":
                kinds.append("handshake")
            elif control and outward:
                kinds.append(kind_in(head[1:], 3, REQUESTS) if head[0] == 0 else "renew")
            elif control:
                kinds.append(kind_in(head, 2, REPLIES))
            else:
                kinds.append(kind_in(head, 2, DATA) if outward else "reply")
    except IndexError:
        kinds.append("other")
    return "+".join(dict.fromkeys(kinds)) or "bytes"


card = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, 0)
snap = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 600))
card.setsockopt(socket.SOL_SOCKET, 26, struct.pack("HL", 1, ctypes.addressof(snap)))  # A filter.
card.setsockopt(socket.SOL_SOCKET, 33, 1 << 28)  # SO_RCVBUFFORCE
card.setsockopt(socket.SOL_SOCKET, 35, 1)  # SO_TIMESTAMPNS
card.bind((sys.argv[1], 3))
with open(sys.argv[2], "w", buffering=1) as out:
    while True:
        packet, notes, _, _ = card.recvmsg(600, 64)
        if packet[12:14] != b"\x08\x00" or packet[23] != 6:
            continue
        seconds, nanos = struct.unpack("qq", notes[0][2])
        source, target = struct.unpack_from("!HH", packet, 34)
        outward = packet[29] == int(sys.argv[1][1:])
        port = target if outward else source
        control, flags, payload = 7000 <= port < 7100, packet[47], packet[34 + (packet[46] >> 4) * 4:]
        kind = ("syn" if flags & 2 else "close" if flags & 5 else
                sort(payload, control, outward) if payload else "ack")
        side = "bench" if port == 7300 else "control" if control else "data"
        print(seconds * 10**9 + nanos, f"{side}{'>' if outward else '<'}{kind}", source if outward else target, file=out)
