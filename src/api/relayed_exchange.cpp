#include "api/relayed_exchange.h"

#include <atomic>
#include <mutex>

namespace patchcensus {
namespace {

class RelayedExchange final : public Exchange {
 public:
  RelayedExchange(RequestHead head, std::optional<std::string> body, uint64_t request,
                  std::weak_ptr<Connection> connection, std::shared_ptr<Mailbox> mailbox)
      : head_(std::move(head)),
        body_(std::move(body)),
        request_(request),
        connection_(std::move(connection)),
        mailbox_(std::move(mailbox)) {}

  // Calls from different threads may reach the connection out of order, so an exchange that has
  // been answered must not be abandoned as well: that could overtake the end of its answer.
  ~RelayedExchange() override {
    if (!answered_) relay(&Connection::abandon, request_);
  }

  [[nodiscard]] const RequestHead& head() const override { return head_; }
  [[nodiscard]] bool is_closed() const override { return connection_.expired(); }

  void when_gone(std::function<void()> then) override {
    if (answered_) return;
    mailbox_->post([weak = connection_, request = request_, then = std::move(then)] {
      const auto connection = weak.lock();
      connection ? connection->when_gone(request, then) : then();
    });
  }

  void count_for(const std::string& user) override { relay(&Connection::count_for, user); }
  void read_body(uint64_t most_bytes, std::function<void(std::string)> then) override {
    if (body_ && body_->size() <= most_bytes) return then(std::move(*body_));
    relay(&Connection::read_body, most_bytes, std::move(then));
  }
  void respond(Response response) override {
    answered_ = true;
    relay(&Connection::respond, std::move(response));
  }
  void begin_stream(Response response, std::function<void()> then) override {
    relay(&Connection::begin_stream, std::move(response), std::move(then));
  }
  void send_chunk(std::string bytes, std::function<void()> then) override {
    relay(&Connection::send_chunk, std::move(bytes), std::move(then));
  }
  void end_stream() override {
    answered_ = true;
    relay(&Connection::end_stream);
  }

 private:
  template <class Method, class... Arguments>
  void relay(Method method, Arguments... arguments) {
    mailbox_->post([weak = connection_, method, ... moved = std::move(arguments)]() mutable {
      if (const auto connection = weak.lock()) ((*connection).*method)(std::move(moved)...);
    });
  }

  RequestHead head_;
  std::optional<std::string> body_;
  uint64_t request_;
  std::atomic<bool> answered_ = false;
  std::weak_ptr<Connection> connection_;
  std::shared_ptr<Mailbox> mailbox_;
};

}  // namespace

void Mailbox::post(std::function<void()> call) {
  const std::shared_lock lock(mutex_);
  if (post_) post_(std::move(call));
}

void Mailbox::shut() {
  const std::lock_guard lock(mutex_);
  post_ = nullptr;
}

SharedExchange relayed_exchange(RequestHead head, std::optional<std::string> body, uint64_t request,
                                std::weak_ptr<Connection> connection,
                                std::shared_ptr<Mailbox> mailbox) {
  return std::make_shared<RelayedExchange>(std::move(head), std::move(body), request,
                                           std::move(connection), std::move(mailbox));
}

}  // namespace patchcensus
