#include "api/http_server.h"

#include <fcntl.h>
#include <netinet/tcp.h>
#include <sys/resource.h>
#include <thread>

#include "api/connection.h"
#include "api/second_listener.h"

// After connection.h, which mends Asio's includes.
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>

namespace patchcensus {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

// Without a limit, the kernel holds up to 4 MB for each client that does not read its answer. This
// limits only the bytes that have not been sent, so it does not slow down a long or fast link.
constexpr int max_unsent_bytes = 64 * 1024;

constexpr int accepts_in_a_round = 64;

size_t affordable_connections(size_t wanted) {
  rlimit files{};
  return getrlimit(RLIMIT_NOFILE, &files) == 0 ? std::min<size_t>(wanted, files.rlim_cur / 2)
                                               : wanted;
}

asio::ssl::context tls_context(const HttpSettings& settings) {
  asio::ssl::context context(asio::ssl::context::tls_server);
  SSL_CTX_set_min_proto_version(context.native_handle(), TLS1_2_VERSION);
  context.use_certificate_chain(asio::buffer(settings.certificate));
  context.use_private_key(asio::buffer(settings.key), asio::ssl::context::pem);
  return context;
}

class Listener final : public HttpServer {
 public:
  Listener(const HttpSettings& settings, Handler handler)
      : site_{settings, std::move(handler),
              ConnectionTable(affordable_connections(settings.max_connections), poster()),
              handshake_queue(settings), handshake_queue(settings)} {
    if (!settings.certificate.empty()) site_.tls = tls_context(settings);
    site_.mailbox = std::make_shared<Mailbox>(poster());
    listen(for_strangers_,
           *tcp::resolver(io_).resolve(settings.host, std::to_string(settings.port)).begin());
    listen_for_known_addresses();
    thread_ = std::thread([this] { io_.run(); });
  }

  ~Listener() override {
    site_.mailbox->shut();
    io_.stop();
    thread_.join();
  }

  [[nodiscard]] uint16_t port() const override { return port_; }

 private:
  Mailbox::Post poster() {
    return [this](std::function<void()> call) { asio::post(io_, std::move(call)); };
  }

  [[nodiscard]] HandshakeQueue handshake_queue(const HttpSettings& settings) {
    return {std::max<size_t>(1, affordable_connections(settings.max_connections) / 8), poster()};
  }

  struct Entrance {
    explicit Entrance(asio::io_context& io) : acceptor(io), pause(io) {}
    tcp::acceptor acceptor;
    asio::steady_timer pause;
  };

  static void share_port(tcp::acceptor& acceptor) {
    const int on = 1;
    setsockopt(acceptor.native_handle(), SOL_SOCKET, SO_REUSEPORT, &on, sizeof on);
  }

  void listen(Entrance& entrance, const tcp::endpoint& endpoint) {
    tcp::acceptor& acceptor = entrance.acceptor;
    acceptor.open(endpoint.protocol());
    fcntl(acceptor.native_handle(), F_SETFD, FD_CLOEXEC);
    acceptor.set_option(tcp::acceptor::reuse_address(true));
    // The first must fail if another process has the port, so it shares that only afterwards.
    if (&entrance == &for_known_) {
      share_port(for_strangers_.acceptor);
      share_port(acceptor);
    }
    acceptor.bind(endpoint);
    acceptor.listen();
    acceptor.non_blocking(true);
    port_ = acceptor.local_endpoint().port();
    accept(entrance);
  }

  void listen_for_known_addresses() {
    try {
      listen(for_known_, for_strangers_.acceptor.local_endpoint());
    } catch (const boost::system::system_error&) {
      return;  // On such a system, all share one queue.
    }
    steer();
    site_.connections.known().on_new_address = [this] {
      if (std::exchange(is_steering_due_, true)) return;
      next_steering_.async_wait([this](boost::system::error_code /*error*/) { steer(); });
    };
  }

  // Should that fail, either socket still serves whoever comes.
  void steer() {
    steer_to_second_listener(for_strangers_.acceptor.native_handle(),
                             site_.connections.known().latest(most_steered_addresses));
    is_steering_due_ = false;
    next_steering_.expires_after(std::chrono::milliseconds(100));
  }

  void accept(Entrance& entrance) {
    entrance.acceptor.async_accept(
        [this, &entrance](boost::system::error_code error, tcp::socket socket) {
          if (!error) {
            admit(std::move(socket));
            admit_those_waiting(entrance.acceptor);
            return accept(entrance);
          }
          entrance.pause.expires_after(std::chrono::milliseconds(50));  // Most likely out of files.
          entrance.pause.async_wait(
              [this, &entrance](boost::system::error_code /*error*/) { accept(entrance); });
        });
  }

  // The kernel's queue knows no users, so a newcomer waits there behind a whole flood. One round of
  // this thread's other work for each of them took seconds.
  void admit_those_waiting(tcp::acceptor& acceptor) {
    boost::system::error_code error;
    for (int count = 0; count < accepts_in_a_round && !error; ++count) {
      if (tcp::socket socket = acceptor.accept(error); !error) admit(std::move(socket));
    }
  }

  void admit(tcp::socket socket) {
    fcntl(socket.native_handle(), F_SETFD, FD_CLOEXEC);
    setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &max_unsent_bytes,
               sizeof max_unsent_bytes);
    boost::system::error_code ignored;
    socket.set_option(tcp::no_delay(true), ignored);  // NOLINT(bugprone-unused-return-value)
    serve_connection(site_, std::move(socket));
  }

  asio::io_context io_{1};
  Site site_;
  Entrance for_strangers_{io_};
  Entrance for_known_{io_};
  asio::steady_timer next_steering_{io_};
  bool is_steering_due_ = false;
  uint16_t port_ = 0;
  std::thread thread_;
};

}  // namespace

Result<std::unique_ptr<HttpServer>> HttpServer::start(const HttpSettings& settings,
                                                      Handler handler) {
  try {
    return std::make_unique<Listener>(settings, std::move(handler));
  } catch (const boost::system::system_error& error) {
    return fail(Problem::failed,
                "The API cannot listen on {}:{} ({}); check the address, the port and the "
                "certificate.",
                settings.host, settings.port, error.what());
  }
}

}  // namespace patchcensus
