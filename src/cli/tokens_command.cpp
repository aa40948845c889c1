// patchcensus tokens, with create and revoke.
#include <fmt/ranges.h>

#include "cli/remote.h"
#include "net/random_id.h"
#include "net/url.h"

namespace patchcensus {
namespace {

struct Options {
  std::string format;
  std::string user;
  std::string role = "analyst";
  std::vector<std::string> maps;
  std::vector<std::string> region_sets;
  std::optional<double> rate;
  std::vector<std::string> expires;  // None or one, which may be empty by a slip.
  std::string id;
};

std::string limits_of(const Json& token) {
  std::vector<std::string> limits;
  for (const char* names : {"maps", "region_sets"}) {
    const auto patterns = token.value(names, std::vector<std::string>());
    if (!patterns.empty()) limits.push_back(fmt::format("{} {}", names, fmt::join(patterns, ",")));
  }
  if (token.contains("rate")) limits.push_back(fmt::format("rate {}", token.value("rate", 0.0)));
  if (token.contains("expires"))
    limits.push_back((token.contains("expired") ? "expired " : "expires ") +
                     token.value("expires", ""));
  return fmt::format("{}", fmt::join(limits, "; "));
}

Result<> list_tokens(ApiClient& client, const Options& options) {
  TRY_ASSIGN(const Json document, client.ask({.path = "/v1/tokens"}));
  std::vector<TableRow> rows{{"id", "user", "role", "created", "limits"}};
  for (const Json& token : document.at("tokens")) {
    rows.push_back({token.at("id"), token.at("user"), token.at("role"), token.at("created"),
                    limits_of(token)});
  }
  return print_list(document, rows, "lllll", options.format);
}

Result<> revoke_token(ApiClient& client, const std::string& id) {
  TRY_ASSIGN(const Json document, client.ask({.path = "/v1/tokens"}));
  const auto has_the_id = [&](const Json& token) { return token.at("id") == id; };
  const Json& tokens = document.at("tokens");
  return client.remove("/v1/tokens/" + percent_encode(id),
                       std::any_of(tokens.begin(), tokens.end(), has_the_id));
}

// If an answer is lost, the refusal of the next try names the token whose secret it held.
Result<Json> create_just_one(ApiClient& client, const std::string& body) {
  constexpr int most_tokens = 5;
  for (int made = 0; made < most_tokens; ++made) {
    auto token = client.create("/v1/tokens", body, new_random_id());
    if (token || token.error().problem != Problem::conflict) return token;
    const Json list = client.ask({.path = "/v1/tokens"}).value_or(Json::object());
    std::string unseen;
    for (const Json& each : list.value("tokens", Json::array())) {
      const std::string id = each.at("id");
      if (token.error().message.find(id) != std::string::npos) unseen = id;
    }
    if (unseen.empty() || !revoke_token(client, unseen)) return token;
  }
  return fail(Problem::unavailable,
              "The answers with {} new tokens were lost, so those are revoked; check the network "
              "and the store, and try again.",
              most_tokens);
}

Result<> create_token(ApiClient& client, const Options& options) {
  Json wanted{{"user", options.user}, {"role", options.role}};
  if (!options.maps.empty()) wanted["maps"] = options.maps;
  if (!options.region_sets.empty()) wanted["region_sets"] = options.region_sets;
  if (options.rate) wanted["rate"] = *options.rate;
  if (!options.expires.empty()) wanted["expires"] = options.expires.front();
  const std::string body = wanted.dump(-1, ' ', false, Json::error_handler_t::replace);
  TRY_ASSIGN(const Json token, create_just_one(client, body));
  if (options.format == "json") return print_to_stdout(token.dump(1) + '\n');
  fmt::print(stderr, "This is token {}. It cannot be shown again.\n", token.value("id", ""));
  return print_to_stdout(token.value("token", "") + '\n');
}

}  // namespace

void add_tokens_command(CLI::App& app) {
  CLI::App& tokens = *app.add_subcommand("tokens", "List, create or revoke tokens, as an admin");
  const auto options = std::make_shared<Options>();
  add_list_format_option(tokens, options->format);
  on_run_remote(tokens, [&tokens, options](ApiClient& client) {
    return tokens.get_subcommands().empty() ? list_tokens(client, *options) : Result<>();
  });

  CLI::App& create = *tokens.add_subcommand("create", "Print a new token for a user");
  create.add_option("user", options->user, "Any name; a user may have several tokens")->required();
  create.add_option("--role", options->role, "By default analyst")
      ->type_name("query|analyst|admin")
      ->check(CLI::IsMember({"query", "analyst", "admin"}).description(""));
  const auto add_patterns = [&](const char* flag, auto& patterns, const char* help) {
    create.add_option(flag, patterns, help)
        ->type_name("NAME,...")
        ->delimiter(',')
        ->allow_extra_args(false);
  };
  add_patterns("--maps", options->maps, "For the role query: only these maps, such as 'brazil_*'");
  add_patterns("--region-sets", options->region_sets,
               "Likewise; by default, all that are not private");
  create.add_option("--rate", options->rate, "The most queries a second, on each control node")
      ->type_name("N")
      ->check(CLI::Range(0.001, 1e6).description(""));
  create.add_option("--expires", options->expires, "How long it lasts, such as 90d or 12h")
      ->type_name("TIME")
      ->expected(1)
      ->allow_extra_args(false);
  add_list_format_option(create, options->format);
  on_run_remote(create, [options](ApiClient& client) { return create_token(client, *options); });

  CLI::App& revoke =
      *tokens.add_subcommand("revoke", "Make a token useless, on every node at once");
  revoke.add_option("id", options->id, "As `tokens` lists it")->required();
  on_run_remote(revoke, [options](ApiClient& client) { return revoke_token(client, options->id); });
}

}  // namespace patchcensus
