"""Delays the datagrams of nodes that listen on port 7100 + index, and drops those that enter or leave the set isolated."""
import collections, select, socket, time


def proxy_datagrams(delay_s, isolated):
    sockets, queue = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(9)], collections.deque()
    for index, listener in enumerate(sockets): listener.bind(("127.0.0.1", 7000 + index))
    while True:
        for listener in select.select(sockets, [], [], max(queue[0][0] - time.monotonic(), 0) if queue else 1)[0]:
            data, (_, port) = listener.recvfrom(65536)
            source, target = port - 7100, sockets.index(listener)
            if (source in isolated) == (target in isolated): queue.append((time.monotonic() + delay_s, source, target, data))
        while queue and queue[0][0] <= time.monotonic():
            _, source, target, data = queue.popleft()
            sockets[source].sendto(data, ("127.0.0.1", 7100 + target))
