#include "api/documents.h"
#include "api/routes.h"
#include "base/names.h"
#include "base/printable.h"

namespace patchcensus {
namespace {

Result<std::vector<std::string>> patterns_in(const Json& body, const char* member,
                                             const char* what) {
  constexpr size_t most_patterns = 100;
  std::vector<std::string> patterns;
  if (!body.contains(member)) return patterns;
  const Json list = body[member].is_array() ? body[member] : Json::array({body[member]});
  if (list.empty() || list.size() > most_patterns || !std::ranges::all_of(list, &Json::is_string)) {
    return fail(Problem::bad_input, R"("{}" must list 1 to {} names or patterns, such as "a_*".)",
                member, most_patterns);
  }
  for (const Json& each : list) TRY(check_pattern(what, patterns.emplace_back(each)));
  return patterns;
}

// A misspelt limit must not leave the token without it.
Result<TokenRecord> token_asked_for(const Json& body, int64_t now_ms) {
  constexpr std::array members{"user", "role", "maps", "region_sets", "rate", "expires"};
  for (const auto& [key, value] : body.items()) {
    if (std::ranges::count(members, key) > 0) continue;
    return fail(Problem::bad_input, "A token has no '{}'; check its spelling.",
                printable(key.substr(0, 40)));
  }
  const Json user = body.value("user", Json());
  const auto* role = std::ranges::find(role_names, body.value("role", Json("analyst")),
                                       [](const char* name) { return Json(name); });
  if (!user.is_string() || role == role_names.end()) {
    return fail(Problem::bad_input,
                R"(A token needs a "user", and its "role" is "query", "analyst" or "admin".)");
  }
  TokenRecord token{.user = user, .role = static_cast<Role>(role - role_names.begin())};
  TRY_ASSIGN(token.limits.maps, patterns_in(body, "maps", "map"));
  TRY_ASSIGN(token.limits.region_sets, patterns_in(body, "region_sets", "set of regions"));
  if (token.role != Role::query && (body.contains("maps") || body.contains("region_sets"))) {
    return fail(Problem::bad_input,
                "Only the role query can be limited to some maps or sets; give the token that.");
  }
  if (body.contains("rate")) {
    if (!body["rate"].is_number() || body["rate"] < 0.001 || body["rate"] > 1e6)
      return fail(Problem::bad_input, "A rate must be from 0.001 to a million queries a second.");
    token.limits.queries_per_second = body["rate"];
  }
  if (const Json life = body.value("expires", Json()); body.contains("expires")) {
    const auto life_ms = parse_time_span_ms(life.is_string() ? life.get<std::string>() : "");
    if (life_ms.value_or(0) == 0)
      return fail(Problem::bad_input, "An expiry must be a time such as 90d, 12h, 30m or 45s.");
    token.expires_ms = now_ms + life_ms.value_or(0);
  }
  return token;
}

}  // namespace

void get_caller(const Call& call) {
  call.exchange->respond(
      json_response({{"user", call.caller.user}, {"role", name_of(call.caller.role)}}));
}

void list_tokens(const Call& call) {
  const auto tokens = call.control().tokens.list(call.caller);
  if (!tokens) return call.refuse(tokens.error());
  Json documents = Json::array();
  for (const TokenRecord& token : *tokens) documents.push_back(document_of(token));
  call.exchange->respond(json_response({{"tokens", documents}}));
}

void create_token(const Call& call) {
  const auto wanted = token_asked_for(*call.body, call.context().surroundings.wall_clock_ms());
  if (!wanted) return call.refuse(wanted.error());
  const auto key = call.idempotency_key();
  if (!key) return call.refuse(key.error());
  const auto reply = call.replying([](const NewToken& token) {
    Json document = document_of(token.record);
    document["token"] = token.secret;
    return json_response(document, 201);
  });
  Tokens& tokens = call.control().tokens;
  if (key->empty()) return tokens.create(call.caller, *wanted, reply);
  tokens.create_once(call.caller, *key, call.body->dump(), *wanted, reply);
}

void revoke_token(const Call& call) {
  call.control().tokens.revoke(call.caller, call.parts.front(),
                               call.replying([] { return Response{204}; }));
}

}  // namespace patchcensus
