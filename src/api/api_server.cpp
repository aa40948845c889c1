#include "api/api_server.h"

#include <utility>  // Boost 1.74's Asio forgets it.

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

#include "api/routes.h"
#include "base/text.h"

namespace patchcensus {
namespace {

constexpr size_t threads_per_pool = 8;

// What stands for each {name}, if the path fits the pattern.
std::optional<std::vector<std::string>> match(std::string_view pattern, std::string_view path) {
  const auto wanted = split(pattern, '/');
  const auto given = split(path, '/');
  if (wanted.size() != given.size()) return std::nullopt;
  std::vector<std::string> parts;
  for (size_t i = 0; i < wanted.size(); ++i) {
    if (wanted[i].starts_with('{') && !given[i].empty()) {
      parts.emplace_back(given[i]);
    } else if (wanted[i] != given[i]) {
      return std::nullopt;
    }
  }
  return parts;
}

Response no_such_route(const std::string& allowed_methods) {
  if (allowed_methods.empty()) {
    return problem_response(404, "There is no such path; /v1/openapi.json lists them.");
  }
  Response response = problem_response(405, "This path takes only " + allowed_methods + ".");
  response.headers["Allow"] = allowed_methods;
  return response;
}

void identify_and_handle(const ApiRoute& route, Call call, const Result<Json>& body) {
  if (route.access == Access::open) return route.handle(call);
  const std::string secret = bearer_token(call.exchange->head().authorization);
  Tokens& tokens = call.control().tokens;
  const Reply<Caller> go_on = [&route, call = std::move(call),
                               body](Result<Caller> caller) mutable {
    if (!caller && caller.error().problem == Problem::denied) {
      return call.exchange->respond(problem_response(401, caller.error().message));
    }
    if (!caller || !body) return call.refuse(caller ? body.error() : caller.error());
    call.caller = std::move(*caller);
    call.body = *body;
    route.handle(call);
  };
  if (route.access == Access::picture) return tokens.identify_unhurried(secret, go_on);
  route.access == Access::submission ? tokens.identify_quickly(secret, go_on)
                                     : tokens.identify(secret, go_on);
}

void hand_to_loop(const ApiRoute& route, const Call& call, const Result<Json>& body) {
  call.context().loop.after({}, [&route, call, body] { identify_and_handle(route, call, body); });
}

void follow(const ApiRoute& route, const Call& call) {
  if (route.access != Access::open && bearer_token(call.exchange->head().authorization).empty()) {
    return call.exchange->respond(
        problem_response(401, "Send your token in the header 'Authorization: Bearer TOKEN'."));
  }
  const bool is_large = call.exchange->head().content_bytes > max_json_bytes;
  if (route.body == Body::unread || (route.body == Body::json_with_regions && is_large)) {
    return hand_to_loop(route, call, Json());
  }
  call.exchange->read_body(max_json_bytes, [&route, call = call](const std::string& body) mutable {
    if (route.body == Body::json || body.find(R"("regions")") == std::string::npos) {
      return hand_to_loop(route, call, parse_body(body));
    }
    call.text = std::make_shared<const std::string>(body);
    hand_to_loop(route, call, Json());
  });
}

void dispatch(Services& services, const SharedExchange& exchange) {
  const auto target = parse_target(exchange->head().target);
  if (!target) return exchange->respond(problem_response(target.error()));
  std::string allowed_methods;
  for (const ApiRoute& route : api_routes()) {
    const auto parts = match(route.path, target->path);
    if (!parts) continue;
    if (route.method == exchange->head().method) {
      return follow(route, {services, exchange, *target, *parts});
    }
    allowed_methods += fmt::format("{}{}", allowed_methods.empty() ? "" : ", ", route.method);
  }
  exchange->respond(no_such_route(allowed_methods));
}

class ApiServer final : public HttpServer {
 public:
  explicit ApiServer(Control& control)
      : services_{control, running_on(quick_), running_on(bulk_)} {}

  ~ApiServer() override {
    http_.reset();
    services_.gallery.stop();
    for (boost::asio::thread_pool* pool : {&quick_, &bulk_}) {
      pool->stop();
      pool->join();
    }
  }

  Result<> listen(const HttpSettings& settings) {
    TRY_ASSIGN(http_, HttpServer::start(settings, [this](const SharedExchange& exchange) {
                 dispatch(services_, exchange);
               }));
    return {};
  }

  [[nodiscard]] uint16_t port() const override { return http_->port(); }

 private:
  static std::function<void(std::function<void()>)> running_on(boost::asio::thread_pool& pool) {
    return [&pool](std::function<void()> work) { boost::asio::post(pool, std::move(work)); };
  }

  boost::asio::thread_pool quick_{threads_per_pool};
  boost::asio::thread_pool bulk_{threads_per_pool};
  Services services_;
  std::unique_ptr<HttpServer> http_;
};

}  // namespace

Result<std::unique_ptr<HttpServer>> serve_api(const HttpSettings& settings, Control& control) {
  auto server = std::make_unique<ApiServer>(control);
  TRY(server->listen(settings));
  return server;
}

}  // namespace patchcensus
