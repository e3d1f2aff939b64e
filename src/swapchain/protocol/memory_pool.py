"""The one owner of a node's memories: it hands each to one half at a time, and gives every command."""

from typing import Final, final

from librt.vecs import vec
from mypy_extensions import i32, i64

from swapchain.formats import records
from swapchain.hardware.device import Device, QuantumLink


@final
class MemoryPool:
    """Memories are kept in linked lists, which end at -1: the free ones, and each batch of tries."""

    def __init__(self, device: Device, memories: int) -> None:
        self.device: Final = device
        self._next: Final = vec[i32]([after if after < memories else -1 for after in range(1, memories + 1)])
        self._free: i64 = 0
        self._memories: Final[i64] = memories
        self._in_use: i64 = 0

    def in_use(self) -> i64:
        return self._in_use

    def unused(self) -> i64:
        return self._memories - self._in_use

    def has_room(self) -> bool:
        return self._free >= 0

    def load(self, chain: i64, quantum_link: QuantumLink, attempt: i64, batch: i64) -> i64:
        """Load a free memory and put it at the head of a batch. Returns its number, which now names the batch."""
        memory = self.reserve(batch)
        self.device.load(memory, chain, quantum_link, attempt)
        return memory

    def try_rarely(self, chain: i64, quantum_link: QuantumLink, attempt: i64, batch: i64) -> i64:
        """As `load`. If the memory is left blank, `unreserve` gives it back."""
        memory = self.reserve(batch)
        self.device.try_rarely(memory, chain, quantum_link, attempt)
        return memory

    def reserve(self, batch: i64) -> i64:
        """As `load`, but the memory stays empty for now."""
        memory = self._free
        self._free = i64(self._next[memory])
        self._in_use += 1
        self._next[memory] = i32(batch)
        return memory

    def unreserve(self, memory: i64) -> None:
        self._give_back(memory)

    def load_reserved(self, memory: i64, circuit: i64, quantum_link: QuantumLink, attempt: i64) -> None:
        self.device.load(memory, circuit, quantum_link, attempt, records.IN_CIRCUIT)

    def empty(self, memory: i64, circuit: i64, batch: i64) -> None:
        """Release a try, and keep its memory reserved at the head of a batch."""
        self._next[memory] = i32(batch)
        self.device.release(memory, circuit)

    def loaded_before(self, memory: i64) -> i64:
        return i64(self._next[memory])

    def release(self, memory: i64, chain: i64) -> None:
        self.device.release(self._give_back(memory), chain)

    def swap(self, left: i64, right: i64, chain: i64) -> i64:
        return self.device.swap(self._give_back(left), self._give_back(right), chain)

    def purify(self, kept: i64, spent: i64, circuit: i64, rotation: i64) -> i64:
        return self.device.purify(kept, self._give_back(spent), circuit, rotation)

    def measure(self, memory: i64, chain: i64, basis: i64, follower: bool) -> i64:
        return self.device.measure(self._give_back(memory), chain, basis, follower)

    def teleport(self, memory: i64, chain: i64, basis: i64, bit: i64, follower: bool) -> i64:
        return self.device.teleport(self._give_back(memory), chain, basis, bit, follower)

    def move_to_processor(self, memory: i64, chain: i64) -> i64:
        return self.device.take(self._give_back(memory), chain)

    def _give_back(self, memory: i64) -> i64:
        self._next[memory] = i32(self._free)
        self._free = memory
        self._in_use -= 1
        return memory
