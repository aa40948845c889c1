#include "engine/nats_connection.h"

#include <fcntl.h>
#include <nats/nats.h>
#include <unistd.h>
#include <cstdlib>
#include <deque>

#include "base/text.h"
#include "engine/handshake_deadline.h"
#include "engine/server_config.h"
#include "net/address_book.h"

namespace patchcensus {
namespace {

// libnats's buffer never shrinks and is shifted after each partial write, so we give it only this
// many bytes at a time.
constexpr int sip_bytes = 64 << 10;
constexpr int connect_timeout_ms = 2'000;
constexpr uint16_t usual_port = 4222;

template <class T, void (*destroy)(T*)>
using Owned = std::unique_ptr<T, std::integral_constant<void (*)(T*), destroy>>;

std::string_view view_of(const char* text) {
  return text == nullptr ? "" : text;
}

Result<> check(natsStatus status, Problem problem) {
  if (status == NATS_OK) return {};
  std::string_view detail = view_of(nats_GetLastError(nullptr));
  if (const size_t end = detail.find("): "); end != std::string_view::npos) {
    detail.remove_prefix(end + 3);  // It begins with a place in the library's source.
  }
  return fail(problem, "{}", detail.empty() ? natsStatus_GetText(status) : detail);
}

Incoming incoming_from(natsMsg* message) {
  const char* status = "0";
  if (natsMsgHeader_Get(message, "Status", &status) != NATS_OK) status = "0";
  return {.subject = view_of(natsMsg_GetSubject(message)),
          .reply = view_of(natsMsg_GetReply(message)),
          .bytes = {natsMsg_GetData(message), size_t(natsMsg_GetDataLength(message))},
          .status = std::atoi(status)};
}

class Connection final : public NatsConnection {
 public:
  Connection() = default;
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;
  ~Connection() override {
    if (connection_) natsConnection_Close(connection_.get());
    if (socket_ >= 0) close(socket_);
  }

  Result<> open(natsOptions* options, const std::vector<std::string>& subjects) {
    // We ask for the buffer's state before each wait, and so need no word of its changes.
    const auto ignore_change = [](void*, bool) { return NATS_OK; };
    const auto ignore_end = [](void*) { return NATS_OK; };
    natsOptions_SetEventLoop(options, this, attach, ignore_change, ignore_change, ignore_end);
    natsConnection* connection = nullptr;
    TRY(check(natsConnection_Connect(&connection, options), Problem::unavailable));
    connection_.reset(connection);
    for (const std::string& subject : subjects)
      TRY(subscribe(subscriptions_.emplace_back(Subscription{subject})));
    return {};
  }

  void publish(Outgoing message) override {
    published_bytes_ += message.bytes.size();
    waiting_.push_back(std::move(message));
  }
  void publish_first(Outgoing message) override {
    published_bytes_ += message.bytes.size();
    waiting_.push_front(std::move(message));
  }
  [[nodiscard]] uint64_t published_bytes() const override { return published_bytes_; }
  [[nodiscard]] uint64_t departed_bytes() const override { return departed_bytes_; }
  [[nodiscard]] bool has_unwritten() const override { return !waiting_.empty() || buffered() > 0; }
  [[nodiscard]] int socket() const override { return socket_; }

  Result<> write() override {
    for (; !waiting_.empty() && buffered() < sip_bytes; waiting_.pop_front()) {
      departed_bytes_ += waiting_.front().bytes.size();
      TRY(check(hand_over(waiting_.front()), Problem::unavailable));
    }
    if (buffered() > 0) natsConnection_ProcessWriteEvent(connection_.get());
    return check_open();
  }

  Result<> read(const std::function<void(const Incoming&)>& take) override {
    natsConnection_ProcessReadEvent(connection_.get());
    for (Subscription& subscription : subscriptions_) {
      uint64_t count = 0;
      natsSubscription_QueuedMsgs(subscription.handle.get(), &count);
      for (; count > 0; --count) {
        natsMsg* message = nullptr;
        if (natsSubscription_NextMsg(&message, subscription.handle.get(), 0) != NATS_OK) continue;
        const Owned<natsMsg, natsMsg_Destroy> owned(message);
        take(incoming_from(message));
      }
    }
    return check_open();
  }

 private:
  struct Subscription {
    std::string subject;
    Owned<natsSubscription, natsSubscription_Destroy> handle;
  };

  Result<> subscribe(Subscription& subscription) {
    natsSubscription* handle = nullptr;
    TRY(check(
        natsConnection_SubscribeSync(&handle, connection_.get(), subscription.subject.c_str()),
        Problem::unavailable));
    subscription.handle.reset(handle);
    return {};
  }

  static natsStatus attach(void** context, void* self, natsConnection*, natsSock socket) {
    *context = self;
    fcntl(socket, F_SETFD, FD_CLOEXEC);  // The servers that we start must not inherit it.
    const int copy = fcntl(socket, F_DUPFD_CLOEXEC, 0);
    static_cast<Connection*>(self)->socket_ = copy;
    return copy >= 0 ? NATS_OK : NATS_SYS_ERROR;
  }

  [[nodiscard]] int buffered() const { return natsConnection_Buffered(connection_.get()); }

  natsStatus hand_over(const Outgoing& message) {
    const auto& [subject, reply, bytes] = message;
    const int size = static_cast<int>(bytes.size());
    return reply.empty()
               ? natsConnection_Publish(connection_.get(), subject.c_str(), bytes.data(), size)
               : natsConnection_PublishRequest(connection_.get(), subject.c_str(), reply.c_str(),
                                               bytes.data(), size);
  }

  [[nodiscard]] Result<> check_open() const {
    if (natsConnection_Status(connection_.get()) == NATS_CONN_STATUS_CONNECTED) return {};
    return fail(Problem::unavailable, "the connection broke");
  }

  Owned<natsConnection, natsConnection_Destroy> connection_;
  std::vector<Subscription> subscriptions_;
  std::deque<Outgoing> waiting_;
  uint64_t published_bytes_ = 0;
  uint64_t departed_bytes_ = 0;
  int socket_ = -1;
};

class Dialer final : public NatsDialer {
 public:
  Result<> configure(const NatsSettings& settings, const std::string& url) {
    natsOptions* options = nullptr;
    TRY(check(natsOptions_Create(&options), Problem::failed));
    options_.reset(options);
    natsOptions_SetName(options, settings.address.c_str());
    natsOptions_SetTimeout(options, connect_timeout_ms);
    natsOptions_SetAllowReconnect(options, false);
    natsOptions_SetPingInterval(options, 0);  // See silence.h.
    natsOptions_SetIOBufSize(options, sip_bytes);
    natsOptions_SetSendAsap(options, true);  // Spares the flusher thread.
    host_ = named_host_of(url);
    const size_t lane = std::ranges::find(settings.lane_urls, url) - settings.lane_urls.begin();
    const std::string user = host_ ? user_of_lane(settings.user, lane) : settings.user;
    natsOptions_SetUserInfo(options, user.c_str(), settings.password.c_str());
    TRY(check(natsOptions_SetURL(options, url.c_str()), Problem::bad_input));
    port_ = parse_number<uint16_t>(url.substr(url.rfind(':') + 1)).value_or(usual_port);
    return settings.tls.ca_file.empty() ? Result<>() : require_tls(settings.tls);
  }

  Result<std::unique_ptr<NatsConnection>> dial(const std::vector<std::string>& subjects) override {
    if (host_) TRY(aim_at_next_address(*host_));
    auto connection = std::make_unique<Connection>();
    // A little sooner than libnats's own deadline, at which it may begin to spin.
    const std::jthread deadline =
        cut_handshakes_after(std::chrono::milliseconds(connect_timeout_ms - 50), port_);
    TRY(connection->open(options_.get(), subjects));
    tries_ -= host_ ? 1 : 0;  // The next try begins with the address that worked.
    return connection;
  }

 private:
  Result<> aim_at_next_address(const NamedHost& host) {
    TRY_ASSIGN(const auto addresses,
               addresses_of(host.name, std::chrono::milliseconds(connect_timeout_ms)));
    const std::string url =
        fmt::format("nats://{}:{}",
                    addresses.empty() ? host.name : addresses[tries_ % addresses.size()], port_);
    ++tries_;
    return check(natsOptions_SetURL(options_.get(), url.c_str()), Problem::unavailable);
  }

  Result<> require_tls(const TlsFiles& tls) {
    natsOptions* options = options_.get();
    natsOptions_SetSecure(options, true);
    TRY(check(natsOptions_LoadCATrustedCertificates(options, tls.ca_file.c_str()),
              Problem::bad_input));
    if (host_)
      TRY(check(natsOptions_SetExpectedHostname(options, host_->name.c_str()), Problem::bad_input));
    if (tls.cert_file.empty()) return {};
    return check(
        natsOptions_LoadCertificatesChain(options, tls.cert_file.c_str(), tls.key_file.c_str()),
        Problem::bad_input);
  }

  Owned<natsOptions, natsOptions_Destroy> options_;
  std::optional<NamedHost> host_;
  uint16_t port_ = 0;
  size_t tries_ = 0;
};

}  // namespace

Result<std::unique_ptr<NatsDialer>> make_nats_dialer(const NatsSettings& settings,
                                                     const std::string& url) {
  auto dialer = std::make_unique<Dialer>();
  if (const auto outcome = dialer->configure(settings, url); !outcome) {
    return fail(outcome.error().problem, "The settings for {} are unusable ({}); correct them.",
                url, outcome.error().message);
  }
  return dialer;
}

}  // namespace patchcensus
