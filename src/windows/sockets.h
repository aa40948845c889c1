// Stands for POSIX's headers of sockets.
#pragma once

#include <winsock2.h>
#include <ws2tcpip.h>

#undef gai_strerror

namespace patchcensus {

// Windows does not say what waits in a socket, or what was sent again. So a dead connection is
// noticed by its timeout, and no sooner.
enum { SOCK_CLOEXEC, TCP_INFO, TIOCOUTQ, TCP_SYN_SENT };
struct tcp_info {
  int tcpi_state, tcpi_retransmits;
};
inline constexpr auto getsockopt = lacking, ioctl = lacking;

inline int close(SOCKET socket) {
  return closesocket(socket);
}

inline const char* gai_strerror(int error) {
  return gai_strerrorA(error);
}

}  // namespace patchcensus
