#include "api/api_server.h"

#include "api/confirmed_exchange.h"
#include "api/job_body.h"
#include "api/routes.h"
#include "base/text.h"
#include "control/proof/confirming.h"
#include "net/sha256.h"

namespace patchcensus {
namespace {

// A job is judged again after each answer of the ledger, outside its user's turn. That took 6 ms
// for the longest requests, and as much of the loop's time as their turns did.
constexpr std::chrono::nanoseconds later_work_per_json_byte(100);

// Names the queue of the requests that have no valid token or no route.
constexpr std::string_view refusals = "/refused";

// What stands for each {name}, if the path fits the pattern.
std::optional<std::vector<std::string>> match(std::string_view pattern, std::string_view path) {
  if (std::ranges::count(pattern, '/') != std::ranges::count(path, '/')) return std::nullopt;
  const auto wanted = split(pattern, '/');
  const auto given = split(path, '/');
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

// A browser asks this before it lets another site's page send a token. The connection adds the
// header that names the origin, as it does to every answer.
Response preflight(const ControlSettings& settings, const RequestHead& head,
                   const std::string& allowed_methods) {
  if (std::ranges::count(settings.cors_origins, head.origin) == 0) {
    return problem_response(
        403, "That origin may not use this API; ask an admin to add it to cors_origins.");
  }
  return {204,
          {{"Access-Control-Allow-Methods", allowed_methods},
           {"Access-Control-Allow-Headers",
            "Authorization, Content-Type, Idempotency-Key, If-Range, Patchcensus-Try, "
            "Patchcensus-Visitor, Range, traceparent, tracestate"},
           {"Access-Control-Max-Age", "7200"}}};
}

// Clients without a valid token share one queue for each open path, and one for all refusals. So a
// flood of them slows down neither users nor, unless it asks for that very path, /healthz. A name
// that begins with a slash is no user's.
void answer_anonymously(Services& services, const SharedExchange& exchange, std::string_view path,
                        std::function<void()> answer) {
  services.throttle.post(
      std::string(path),
      {.work = [answer = std::move(answer)](const Throttle::Turn& /*turn*/) { answer(); },
       .is_gone = [exchange] { return exchange->is_closed(); }});
}

void turn_away(Services& services, const SharedExchange& exchange, Response response) {
  answer_anonymously(services, exchange, refusals,
                     [exchange, response = std::move(response)] { exchange->respond(response); });
}

// Each identification waits for a poll of the ledger. Those that may come in floods are batched.
void identify(Control& control, Access access, const std::string& secret,
              const Reply<Caller>& reply) {
  const auto at_last_poll = control.tokens.at_last_poll(sha256_of(secret));
  if (access == Access::picture || !at_last_poll) {
    return control.tokens.identify_unhurried(secret, reply);
  }
  // These two check the token again, in their transaction or their own read of the ledger.
  access == Access::submission || access == Access::query ? reply(at_last_poll)
                                                          : control.tokens.identify(secret, reply);
}

void parse_and_handle(const ApiRoute& route, Call call, const std::string& text) {
  if (route.body == Body::json_with_regions && may_hold_geojson(text)) {
    call.text = std::make_shared<const std::string>(text);
  } else {
    auto body = parse_body(text);
    if (!body) return call.refuse(body.error());
    call.body = std::make_shared<const Json>(std::move(*body));
    call.services.throttle.charge(
        call.caller.user, std::chrono::ceil<Duration>(later_work_per_json_byte * std::ssize(text)));
  }
  route.handle(call);
}

// The client chooses when its body arrives, so the token is checked once more after that.
void handle_with_body(const ApiRoute& route, const Call& call, const std::string& text) {
  identify(call.control(), route.access, bearer_token(call.exchange->head().authorization),
           [&route, call, text](const Result<Caller>& caller) {
             if (!caller) return call.exchange->respond(problem_response(caller.error()));
             call.run_in_turn([&route, call, text] { parse_and_handle(route, call, text); });
           });
}

void handle(const ApiRoute& route, const Call& call) {
  // A query needs no turn. It costs the loop little, and has queues of its own.
  if (route.access == Access::query) return route.handle(call);
  const bool is_large = call.exchange->head().content_bytes > max_json_bytes;
  if (route.body == Body::unread || (route.body == Body::json_with_regions && is_large)) {
    return call.run_in_turn([&route, call] { route.handle(call); });
  }
  call.read_body(max_json_bytes, memory_per_json_byte, [&route, call](const std::string& text) {
    call.context().loop.after({}, [&route, call, text] { handle_with_body(route, call, text); });
  });
}

// A store that is only full gives no proof, and it takes a delete before a purge to empty it.
void handle_unless_unprovable(const ApiRoute& route, const Call& call) {
  const Proof& proof = call.context().proof();
  const bool may_free_space = route.method == "DELETE" && proof.doubt().empty();
  if (!route.is_change() || route.cannot_wait ||
      (proof.is_current() && !route.makes_one_each_time) || may_free_space) {
    return handle(route, call);
  }
  prove_for_a_client(call.context(), [&route, call](const Result<>& proven) {
    if (proven) return handle(route, call);
    call.context().meters.refused_for_now += call.is_submission ? 1 : 0;
    call.refuse(proven.error());
  });
}

struct Request {
  const ApiRoute& route;
  SharedExchange exchange;
  Target target;
  std::vector<std::string> parts;
  Instant arrived;

  [[nodiscard]] Call call_by(const Caller& caller, Services& services) const {
    const auto inner = std::make_shared<ConfirmedExchange>(exchange, services.control.context,
                                                           caller.user, route.is_change());
    Usage* const usage = caller.user.empty() ? nullptr : &services.control.context.usage;
    return {services, std::make_shared<MeteredExchange>(inner, services.memory, caller.user, usage),
            target, parts, caller};
  }
};

// Nothing of a body is read before this.
void admit(Services& services, const Request& request, const Result<Caller>& caller) {
  if (!caller) {
    return answer_anonymously(services, request.exchange, refusals,
                              [exchange = request.exchange, caller] {
                                exchange->respond(problem_response(caller.error()));
                              });
  }
  if (caller->role == Role::query && !request.route.serves_role_query) {
    return turn_away(
        services, request.exchange,
        problem_response(
            403,
            "This token has the role query, which can only query; ask an admin for an analyst's."));
  }
  Call call = request.call_by(*caller, services);
  call.arrived = request.arrived;
  call.is_change = request.route.is_change();
  call.is_submission = request.route.access == Access::submission;
  call.must_be_heard = request.route.cannot_wait;
  call.exchange->count_for(caller->user);
  if (!call.must_be_heard) {
    if (call.exchange->is_closed()) return;
    // New work goes first, so that the work that was accepted reaches its clients.
    Throttle& throttle = services.throttle;
    if (call.is_submission && throttle.is_overloaded(caller->user)) return call.shed();
    if (throttle.has_no_room_for(caller->user)) return call.shed();
  }
  const auto reserved = call.reserve(MeteredExchange::base_bytes);
  reserved ? handle_unless_unprovable(request.route, call) : call.refuse(reserved.error());
}

void follow(Services& services, const Request& request) {
  if (const auto& refusal = services.control.context.surroundings.refusal_of_changes;
      refusal && request.route.is_change()) {
    // A node that is unfit cannot say that no other would take the change.
    const std::string unfit = services.control.context.surroundings.store_refusal();
    return turn_away(services, request.exchange,
                     unfit.empty() ? problem_response(*refusal) : problem_response(503, unfit));
  }
  if (request.route.access == Access::open) {
    return answer_anonymously(services, request.exchange, request.route.path, [&services, request] {
      request.route.handle(request.call_by({}, services));
    });
  }
  const std::string secret = bearer_token(request.exchange->head().authorization);
  if (secret.empty()) {
    return turn_away(
        services, request.exchange,
        problem_response(401, "Send your token in the header 'Authorization: Bearer TOKEN'."));
  }
  services.control.context.loop.after({}, [&services, request, secret] {
    identify(services.control, request.route.access, secret,
             [&services, request](const Result<Caller>& who) { admit(services, request, who); });
  });
}

void dispatch(Services& services, const SharedExchange& exchange) {
  const auto target = parse_target(exchange->head().target);
  if (!target) return turn_away(services, exchange, problem_response(target.error()));
  std::string allowed_methods;
  for (const ApiRoute& route : api_routes()) {
    const auto parts = match(route.path, target->path);
    if (!parts) continue;
    if (route.method == exchange->head().method) {
      return follow(services,
                    {route, exchange, *target, *parts, services.control.context.loop.now()});
    }
    allowed_methods += fmt::format("{}{}", allowed_methods.empty() ? "" : ", ", route.method);
  }
  if (exchange->head().method != "OPTIONS" || exchange->head().origin.empty() ||
      allowed_methods.empty())
    return turn_away(services, exchange, no_such_route(allowed_methods));
  answer_anonymously(services, exchange, "/preflight", [&services, exchange, allowed_methods] {
    exchange->respond(
        preflight(services.control.context.settings, exchange->head(), allowed_methods));
  });
}

class ApiServer final : public HttpServer {
 public:
  explicit ApiServer(Control& control) : services_{control} {}

  ~ApiServer() override {
    http_.reset();
    for (UserPool* pool : {&services_.pictures, &services_.quick, &services_.bulk}) pool->join();
  }

  Result<> listen(HttpSettings settings) {
    settings.cors_origins = services_.control.context.settings.cors_origins;
    TRY_ASSIGN(http_, HttpServer::start(settings, [this](const SharedExchange& exchange) {
                 dispatch(services_, exchange);
               }));
    return {};
  }

  [[nodiscard]] uint16_t port() const override { return http_->port(); }

 private:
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
