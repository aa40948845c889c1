// Ends a handshake that libnats would never give up.
//
// If a server greets but does not answer, libnats 3.4 ignores its own timeout. From then on it
// spins, and its buffer grows, until the socket closes. A thousand workers that did so kept their
// servers from ever answering. libnats shows its socket only after the handshake, so this looks for
// it among those of the process.
#pragma once

#include <chrono>
#include <cstdint>
#include <thread>

namespace patchcensus {

// Unless the thread is destroyed in time, it shuts down the unfinished connections to that port.
// Another lane's may be among them, and is then dialled again.
[[nodiscard]] std::jthread cut_handshakes_after(std::chrono::milliseconds time, uint16_t port);

}  // namespace patchcensus
