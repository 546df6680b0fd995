"""Says when to cut a batch."""

_QUIET_MS = 1000


def next_cut_in_ms(phased_ms: int, own_ms: int, asked_ms: int, window_ms: int, window_ends_in_ms: int) -> int:
    """At the client's own interval by its phased clock, or at the window's end.

    A node that asks for a longer interval gets one cut in so many, and none just after a window's end. That stride halves
    towards the window's end, so the batch that the result waits for stays small.
    """
    for cut_in_ms in range(own_ms - phased_ms % own_ms, window_ends_in_ms, own_ms):
        before_end_ms = window_ends_in_ms - cut_in_ms
        to_come = 1 + before_end_ms // own_ms
        stride = min(asked_ms // own_ms, 1 if to_come == 1 else 1 << max(2, to_come // 2).bit_length() - 1)
        if stride <= 1 or ((phased_ms + cut_in_ms) // own_ms % stride == 0 and window_ms - before_end_ms >= min(_QUIET_MS, stride * own_ms // 2)):
            return cut_in_ms
    return window_ends_in_ms
