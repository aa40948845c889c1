#include "api/connection.h"

#include <poll.h>
#include <atomic>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl.hpp>

#include "api/rationed_stream.h"
#include "api/request_parser.h"
#include "api/responses.h"

namespace patchcensus {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;

using TlsStream = beast::ssl_stream<RationedStream>;

constexpr uint32_t max_head_bytes = 16 * 1024;
constexpr size_t read_step_bytes = 64 * 1024;
constexpr size_t first_read_bytes = 2 * 1024;
constexpr auto linger = std::chrono::seconds(5);

// Some clients, such as `nc`, close their side as soon as they have sent a request, and still read
// the answer. One that closes it later than this has given up.
constexpr auto half_close_within = std::chrono::milliseconds(50);

// While a socket has unread bytes, no event tells of its end.
constexpr auto look_for_hang_up_every = std::chrono::milliseconds(100);

std::string head_text(const Response& response, bool keep_alive) {
  std::string text =
      fmt::format("HTTP/1.1 {} {}\r\nConnection: {}\r\n", response.status,
                  std::string(http::obsolete_reason(http::int_to_status(response.status))),
                  keep_alive ? "keep-alive" : "close");
  for (const auto& [name, value] : response.headers) {
    text += fmt::format("{}: {}\r\n", name, value);
  }
  if (!response.headers.contains("Cache-Control")) text += "Cache-Control: no-store\r\n";
  return text + "X-Content-Type-Options: nosniff\r\n\r\n";
}

// The second look is in case the socket was closed meanwhile, and its number went to another.
bool has_hung_up(const std::atomic<int>& descriptor) {
  pollfd socket{.fd = descriptor, .events = POLLRDHUP};
  return poll(&socket, 1, 0) > 0 || descriptor < 0;
}

// What is being written. The body may be tens of megabytes, so it is not copied to join the rest.
struct Outgoing {
  std::string before;
  std::string body;
  std::string_view after;

  [[nodiscard]] size_t size() const { return before.size() + body.size() + after.size(); }

  [[nodiscard]] auto buffers_from(size_t sent) const {
    beast::buffers_suffix<std::array<asio::const_buffer, 3>> buffers(
        {asio::buffer(before), asio::buffer(body), asio::buffer(after.data(), after.size())});
    buffers.consume(sent);
    return buffers;
  }
};

template <class Stream>
class HttpConnection final : public Connection,
                             public std::enable_shared_from_this<HttpConnection<Stream>> {
 public:
  template <class... Arguments>
  explicit HttpConnection(Site& site, Arguments&&... arguments)
      : site_(site), stream_(std::forward<Arguments>(arguments)...) {}

  void start() {
    place_ = site_.connections.add(this->shared_from_this(), peer_of(tcp().socket()));
    if constexpr (std::is_same_v<Stream, TlsStream>) {
      tcp().expires_after(site_.settings.idle_timeout);
      stream_.next_layer().begin_rationing(site_.connections.knows(place_.address)
                                               ? site_.handshakes_of_known_addresses
                                               : site_.handshakes);
      stream_.async_handshake(asio::ssl::stream_base::server, on_success([this] {
                                stream_.next_layer().end_rationing();
                                read_head();
                              }));
    } else {
      read_head();
    }
  }

  void abandon(uint64_t request) override {
    if (request == answered_) close();
  }

  void close() override {
    if (!is_open()) return;
    const auto alive = this->shared_from_this();
    *descriptor_ = -1;
    tcp().close();
    site_.connections.remove(place_);
    for (const auto& then : std::exchange(when_gone_, {})) then();
  }

  void when_gone(uint64_t request, std::function<void()> then) override {
    if (request == answered_) is_open() ? when_gone_.push_back(std::move(then)) : then();
  }

  void count_for(const std::string& user) override {
    if (is_open()) site_.connections.assign(place_, user);
  }

  void read_body(uint64_t most_bytes, std::function<void(std::string)> then) override {
    const auto go_on = [=, this] { read_more_body(most_bytes, then); };
    const bool fits = parser_->content_length().value_or(0) <= most_bytes;
    if (!fits || !parser_->expects_continue) return go_on();
    write({"HTTP/1.1 100 Continue\r\n\r\n"}, go_on);
  }

  void respond(Response response) override {
    note_answer();
    allow_origin(response);
    held_until_sent_ = response.held_until_sent;
    if (response.status != 204) {
      // The answer to HEAD may already give the length that GET would have.
      response.headers.try_emplace(
          "Content-Length", std::to_string(response.body.size() + response.static_body.size()));
    }
    Outgoing answer{head_text(response, may_keep_alive()), std::move(response.body),
                    response.static_body};
    if (parser_->head.method == "HEAD") answer = {answer.before};
    write(std::move(answer), [this] { finish(); });
  }

  void begin_stream(Response response, std::function<void()> then) override {
    allow_origin(response);
    held_until_sent_ = response.held_until_sent;
    const bool has_length = response.headers.contains("Content-Length");
    is_chunked_ = !has_length && !parser_->is_http_1_0;
    ends_by_closing_ = !has_length && !is_chunked_;
    if (ends_by_closing_) reset_when_closed(true);
    if (is_chunked_) response.headers["Transfer-Encoding"] = "chunked";
    const std::string head = head_text(response, may_keep_alive());
    write(as_chunk(head, std::move(response.body)), std::move(then));
  }

  void send_chunk(std::string bytes, std::function<void()> then) override {
    write(as_chunk("", std::move(bytes)), std::move(then));
  }

  void end_stream() override {
    note_answer();
    if (ends_by_closing_) return end_by_closing();
    is_chunked_ ? write({"0\r\n\r\n"}, [this] { finish(); }) : finish();
  }

 private:
  beast::tcp_stream& tcp() { return beast::get_lowest_layer(stream_); }
  [[nodiscard]] bool is_open() const { return place_.group != nullptr; }

  void allow_origin(Response& response) const {
    const std::vector<std::string>& origins = site_.settings.cors_origins;
    if (origins.empty()) return;
    response.headers["Vary"] = "Origin";
    if (std::ranges::count(origins, parser_->head.origin) == 0) return;
    response.headers["Access-Control-Allow-Origin"] = parser_->head.origin;
    response.headers["Access-Control-Expose-Headers"] = "*";
  }

  void note_answer() {
    ++answered_;
    when_gone_.clear();
  }

  // Nothing reads the socket between a request's last byte and its answer. Without this, a client
  // that gave up would be noticed only after all the work for it.
  void watch_for_hang_up() {
    const auto began = std::chrono::steady_clock::now();
    tcp().socket().async_wait(asio::socket_base::wait_read, while_unanswered([this, began] {
                                const bool is_early =
                                    std::chrono::steady_clock::now() - began < half_close_within;
                                if (!is_early || !has_hung_up(*descriptor_)) close_once_hung_up();
                              }));
  }

  void close_once_hung_up() {
    if (has_hung_up(*descriptor_)) return close();
    next_look_.expires_after(look_for_hang_up_every);
    next_look_.async_wait(while_unanswered([this] { close_once_hung_up(); }));
  }

  [[nodiscard]] std::function<void(beast::error_code)> while_unanswered(
      std::function<void()> then) {
    return [weak = this->weak_from_this(), request = answered_,
            then = std::move(then)](beast::error_code error) {
      const auto self = weak.lock();
      if (!error && self && self->is_open() && self->answered_ == request) then();
    };
  }

  // HTTP/1.0 has no chunks, and takes the end of the connection for the end of the body. So until
  // the body is whole, the connection can only be reset, even if the process is killed.
  void reset_when_closed(bool resets) {
    beast::error_code ignored;
    tcp().socket().set_option(asio::socket_base::linger(resets, 0), ignored);
  }

  void end_by_closing() {
    reset_when_closed(false);
    if constexpr (std::is_same_v<Stream, TlsStream>) {
      held_until_sent_.reset();
      tcp().expires_after(site_.settings.idle_timeout);
      stream_.async_shutdown(
          [self = this->shared_from_this()](beast::error_code /*error*/) { self->close(); });
    } else {
      finish();
    }
  }

  // An empty chunk would end the stream.
  [[nodiscard]] Outgoing as_chunk(const std::string& head, std::string bytes) const {
    if (!is_chunked_ || bytes.empty()) return {head, std::move(bytes)};
    return {fmt::format("{}{:x}\r\n", head, bytes.size()), std::move(bytes), "\r\n"};
  }

  template <class Then>
  auto on_success(Then then) {
    return [self = this->shared_from_this(), then = std::move(then)](beast::error_code error,
                                                                     auto... bytes) mutable {
      if (error || !self->is_open()) return self->close();
      then(bytes...);
    };
  }

  // The first request of a connection and the first piece of an answer never wait for a turn. So a
  // new client, whose token is not known yet, is not held up by a flood of anonymous ones.
  template <class Step>
  void in_turn(Step step) {
    if (!is_open()) return;
    site_.connections.run_in_turn(
        place_, [weak = this->weak_from_this(), step = std::move(step)]() mutable {
          if (const auto self = weak.lock(); self && self->is_open()) step();
        });
  }

  void read_head() {
    if (buffer_.size() == 0 && buffer_.capacity() > first_read_bytes) buffer_.shrink_to_fit();
    buffer_.reserve(first_read_bytes);
    parser_.emplace();
    parser_->header_limit(max_head_bytes);
    parser_->body_limit(UINT64_MAX);  // The route sets the limit, in read_body.
    tcp().expires_after(site_.settings.idle_timeout);
    http::async_read_header(stream_, buffer_, *parser_,
                            [self = this->shared_from_this()](beast::error_code error, size_t) {
                              self->on_head(error);
                            });
  }

  void on_head(beast::error_code error) {
    if (error || !is_open()) return refuse_or_close(error);
    ConnectionTable::note_activity(place_);
    *descriptor_ = tcp().socket().native_handle();
    auto body = body_in_buffer();
    if (parser_->is_done()) watch_for_hang_up();
    site_.handler(relayed_exchange(parser_->head, std::move(body), answered_,
                                   this->weak_from_this(), site_.mailbox));
  }

  // This spares the request two passages between threads.
  std::optional<std::string> body_in_buffer() {
    const uint64_t bytes = parser_->content_length().value_or(0);
    if (bytes == 0 || bytes > std::min(buffer_.size(), first_read_bytes)) return std::nullopt;
    beast::error_code never;
    buffer_.consume(parser_->put(buffer_.data(), never));
    return std::move(parser_->body);
  }

  void read_more_body(uint64_t most_bytes, const std::function<void(std::string)>& then) {
    std::string& body = parser_->body;
    if (std::max<uint64_t>(body.size(), parser_->content_length().value_or(0)) > most_bytes) {
      return respond(problem_response(
          413, fmt::format("The body may have {} bytes at most; send less.", most_bytes)));
    }
    if (!is_open()) return;
    ConnectionTable::note_activity(place_);
    if (parser_->is_done()) return then(std::move(body));
    buffer_.reserve(std::min(read_step_bytes, parser_->content_length().value_or(0)));
    tcp().expires_after(site_.settings.idle_timeout);
    http::async_read_some(
        stream_, buffer_, *parser_,
        [self = this->shared_from_this(), most_bytes, then](beast::error_code error, size_t) {
          if (error) return self->refuse_or_close(error);
          if (self->is_open() && self->parser_->is_done()) self->watch_for_hang_up();
          self->in_turn([=, raw = self.get()] { raw->read_more_body(most_bytes, then); });
        });
  }

  void refuse_or_close(beast::error_code error) {
    const bool is_malformed =
        error.category() == make_error_code(http::error::bad_method).category();
    if (!is_open() || !is_malformed || error == http::error::end_of_stream) return close();
    respond(problem_response(
        error == http::error::header_limit ? 431 : 400,
        fmt::format("That is no HTTP request that this server takes ({}).", error.message())));
  }

  void write(Outgoing outgoing, std::function<void()> then) {
    outgoing_.emplace(std::move(outgoing));
    after_writing_ = std::move(then);
    write_from(0);
  }

  // Piece by piece, so that a slow client is cut off only when it stands still.
  void write_from(size_t sent) {
    tcp().expires_after(site_.settings.idle_timeout);
    // Beast's TLS stream joins buffers up to 16 KiB. Given more, it would write the head alone, and
    // then never get past an empty buffer.
    constexpr size_t first_write_bytes = std::is_same_v<Stream, TlsStream> ? 16 << 10 : 64 << 10;
    const size_t most_bytes = sent == 0 ? first_write_bytes : SIZE_MAX;
    stream_.async_write_some(beast::buffers_prefix(most_bytes, outgoing_->buffers_from(sent)),
                             on_success([this, sent](size_t more) { on_written(sent + more); }));
  }

  void on_written(size_t sent) {
    ConnectionTable::note_activity(place_);
    if (sent < outgoing_->size()) return in_turn([this, sent] { write_from(sent); });
    outgoing_.reset();
    std::exchange(after_writing_, nullptr)();
  }

  [[nodiscard]] bool may_keep_alive() const {
    return parser_->is_done() && parser_->keep_alive() && !ends_by_closing_;
  }

  // Closing on unread bytes would reset the connection, and the client might never see the answer.
  void finish() {
    held_until_sent_.reset();
    if (may_keep_alive()) return in_turn([this] { read_head(); });
    parser_.reset();
    beast::error_code ignored;
    tcp().socket().shutdown(asio::socket_base::shutdown_send, ignored);
    tcp().expires_after(linger);
    buffer_.clear();
    drain();
  }

  void drain() {
    tcp().async_read_some(buffer_.prepare(max_head_bytes),
                          on_success([this](size_t /*bytes*/) { in_turn([this] { drain(); }); }));
  }

  Site& site_;
  Stream stream_;
  ConnectionTable::Place place_;
  std::shared_ptr<std::atomic<int>> descriptor_ = std::make_shared<std::atomic<int>>(-1);
  beast::flat_buffer buffer_{2 * read_step_bytes};
  std::optional<RequestParser> parser_;
  std::optional<Outgoing> outgoing_;
  std::function<void()> after_writing_;
  std::shared_ptr<void> held_until_sent_;
  uint64_t answered_ = 0;
  std::vector<std::function<void()>> when_gone_;
  asio::steady_timer next_look_{tcp().get_executor()};
  bool is_chunked_ = true;  // Of the stream that is being sent.
  bool ends_by_closing_ = false;
};

}  // namespace

void serve_connection(Site& site, asio::ip::tcp::socket socket) {
  if (!site.tls)
    return std::make_shared<HttpConnection<beast::tcp_stream>>(site, std::move(socket))->start();
  const std::string address = peer_of(socket);
  const auto start =
      [&site, &tls = *site.tls,
       kept = std::make_shared<asio::ip::tcp::socket>(std::move(socket))](bool may_go_on) {
        if (may_go_on)
          std::make_shared<HttpConnection<TlsStream>>(site, std::move(*kept), tls)->start();
        return true;
      };
  // Making a TLS stream takes far longer than accepting, so a stranger gets one only in its turn.
  site.connections.knows(address) ? void(start(true)) : site.handshakes.add(address, start);
}

}  // namespace patchcensus
