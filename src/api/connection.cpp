#include "api/connection.h"

#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl.hpp>

#include "api/responses.h"

namespace patchcensus {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;

using TlsStream = beast::ssl_stream<beast::tcp_stream>;

constexpr uint32_t max_head_bytes = 16 * 1024;
constexpr size_t read_step_bytes = 64 * 1024;
constexpr size_t long_answer_bytes = 128 * 1024;
constexpr auto linger = std::chrono::seconds(5);

RequestHead head_of(const http::request_parser<http::string_body>& parser) {
  const auto& request = parser.get();
  RequestHead head{std::string(request.method_string()), std::string(request.target()),
                   std::string(request[http::field::authorization])};
  if (const auto key = request.find("Idempotency-Key"); key != request.end()) {
    head.idempotency_key = std::string(key->value());
  }
  if (const auto length = parser.content_length()) head.content_bytes = *length;
  return head;
}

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

// In place, for it may be tens of megabytes. An empty chunk would end the stream.
std::string as_chunk(std::string bytes) {
  if (!bytes.empty()) bytes.insert(0, fmt::format("{:x}\r\n", bytes.size())).append("\r\n");
  return bytes;
}

template <class Stream>
class HttpConnection final : public Connection,
                             public std::enable_shared_from_this<HttpConnection<Stream>> {
 public:
  template <class... Arguments>
  explicit HttpConnection(Site& site, Arguments&&... arguments)
      : site_(site), stream_(std::forward<Arguments>(arguments)...) {}

  void start() {
    place_ = site_.idle.insert(site_.idle.end(), this->shared_from_this());
    list_ = &site_.idle;
    if constexpr (std::is_same_v<Stream, TlsStream>) {
      tcp().expires_after(site_.settings.idle_timeout);
      stream_.async_handshake(asio::ssl::stream_base::server, on_success([this] { read_head(); }));
    } else {
      read_head();
    }
  }

  void abandon(uint64_t request) override {
    if (request == answered_) close();
  }

  void close() override {
    if (!list_) return;
    tcp().close();
    std::exchange(list_, nullptr)->erase(place_);
  }

  void read_body(uint64_t most_bytes, std::function<void(std::string)> then) override {
    const auto go_on = [=, this] { read_more_body(most_bytes, then); };
    const bool fits = parser_->content_length().value_or(0) <= most_bytes;
    if (!fits || !beast::iequals(parser_->get()[http::field::expect], "100-continue")) {
      return go_on();
    }
    move_to(site_.idle);
    write("HTTP/1.1 100 Continue\r\n\r\n", go_on);
  }

  void respond(Response response) override {
    ++answered_;
    if (!make_room_for(response)) {
      response =
          problem_response(503, "This node is sending as much as it can; try again shortly.");
    }
    if (response.status != 204) {
      response.headers["Content-Length"] = std::to_string(response.body.size());
    }
    if (parser_->get().method() == http::verb::head) response.body.clear();
    write(head_text(response, may_keep_alive()) + response.body, [this] { finish(); });
  }

  void begin_stream(Response response, std::function<void()> then) override {
    response.headers["Transfer-Encoding"] = "chunked";
    write(head_text(response, may_keep_alive()) + as_chunk(response.body), std::move(then));
  }

  void send_chunk(std::string bytes, std::function<void()> then) override {
    write(as_chunk(std::move(bytes)), std::move(then));
  }

  void end_stream() override {
    ++answered_;
    write("0\r\n\r\n", [this] { finish(); });
  }

 private:
  beast::tcp_stream& tcp() { return beast::get_lowest_layer(stream_); }

  template <class Then>
  auto on_success(Then then) {
    return [self = this->shared_from_this(), then = std::move(then)](beast::error_code error,
                                                                     auto... bytes) mutable {
      if (error || !self->list_) return self->close();
      then(bytes...);
    };
  }

  void move_to(std::list<std::shared_ptr<Connection>>& list) {
    list.splice(list.end(), *list_, place_);
    list_ = &list;
  }

  void read_head() {
    move_to(site_.idle);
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
    if (error || !list_) return refuse_or_close(error);
    move_to(site_.busy);
    site_.handler(
        relayed_exchange(head_of(*parser_), answered_, this->weak_from_this(), site_.doorway));
  }

  void read_more_body(uint64_t most_bytes, const std::function<void(std::string)>& then) {
    std::string& body = parser_->get().body();
    if (std::max<uint64_t>(body.size(), parser_->content_length().value_or(0)) > most_bytes) {
      return respond(problem_response(
          413, fmt::format("The body may have {} bytes at most; send less.", most_bytes)));
    }
    if (!list_) return;
    move_to(parser_->is_done() ? site_.busy : site_.idle);
    if (parser_->is_done()) return then(std::move(body));
    buffer_.reserve(std::min(read_step_bytes, parser_->content_length().value_or(0)));
    tcp().expires_after(site_.settings.idle_timeout);
    http::async_read_some(
        stream_, buffer_, *parser_,
        [self = this->shared_from_this(), most_bytes, then](beast::error_code error, size_t) {
          error ? self->refuse_or_close(error) : self->read_more_body(most_bytes, then);
        });
  }

  void refuse_or_close(beast::error_code error) {
    const bool is_malformed =
        error.category() == make_error_code(http::error::bad_method).category();
    if (!list_ || !is_malformed || error == http::error::end_of_stream) return close();
    respond(problem_response(
        error == http::error::header_limit ? 431 : 400,
        fmt::format("That is no HTTP request that this server takes ({}).", error.message())));
  }

  // An answer is held in memory for as long as its client takes to read it. Only a GET's is ever
  // dropped, as that request changed nothing.
  bool make_room_for(const Response& response) {
    const uint64_t bytes = response.body.size();
    if (bytes < long_answer_bytes || parser_->get().method() != http::verb::get) return true;
    outgoing_share_ = site_.unsent_bytes.take(std::min(bytes, site_.settings.max_unsent_bytes));
    return outgoing_share_ != nullptr;
  }

  void write(std::string bytes, std::function<void()> then) {
    outgoing_ = std::move(bytes);
    write_from(0, std::move(then));
  }

  // Piece by piece, so that a slow client is cut off only when it stands still.
  void write_from(size_t sent, std::function<void()> then) {
    if (sent == outgoing_.size()) {
      std::string().swap(outgoing_);
      outgoing_share_.reset();
      return then();
    }
    tcp().expires_after(site_.settings.idle_timeout);
    stream_.async_write_some(asio::buffer(outgoing_) + sent,
                             on_success([this, sent, then = std::move(then)](size_t more) mutable {
                               write_from(sent + more, std::move(then));
                             }));
  }

  [[nodiscard]] bool may_keep_alive() const { return parser_->is_done() && parser_->keep_alive(); }

  // Closing on unread bytes would reset the connection, and the client might never see the answer.
  void finish() {
    if (may_keep_alive()) return read_head();
    move_to(site_.idle);
    beast::error_code ignored;
    tcp().socket().shutdown(asio::socket_base::shutdown_send, ignored);
    tcp().expires_after(linger);
    buffer_.clear();
    drain();
  }

  void drain() {
    tcp().async_read_some(buffer_.prepare(max_head_bytes),
                          on_success([this](size_t /*bytes*/) { drain(); }));
  }

  Site& site_;
  Stream stream_;
  std::list<std::shared_ptr<Connection>>* list_ = nullptr;  // Null once closed.
  std::list<std::shared_ptr<Connection>>::iterator place_;
  beast::flat_buffer buffer_{2 * read_step_bytes};
  std::optional<http::request_parser<http::string_body>> parser_;
  std::string outgoing_;
  std::shared_ptr<void> outgoing_share_;
  uint64_t answered_ = 0;
};

}  // namespace

void serve_connection(Site& site, asio::ip::tcp::socket socket) {
  if (site.tls) {
    std::make_shared<HttpConnection<TlsStream>>(site, std::move(socket), *site.tls)->start();
  } else {
    std::make_shared<HttpConnection<beast::tcp_stream>>(site, std::move(socket))->start();
  }
}

}  // namespace patchcensus
