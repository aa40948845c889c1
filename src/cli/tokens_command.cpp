// patchcensus tokens, with create and revoke.
#include "cli/remote.h"
#include "net/url.h"

namespace patchcensus {
namespace {

struct Options {
  std::string format;
  std::string user;
  std::string role = "analyst";
  std::string id;
};

Result<> list_tokens(ApiClient& client, const Options& options) {
  TRY_ASSIGN(const Json document, client.ask({.path = "/v1/tokens"}));
  std::vector<TableRow> rows{{"id", "user", "role", "created"}};
  for (const Json& token : document.at("tokens")) {
    rows.push_back({token.at("id"), token.at("user"), token.at("role"), token.at("created")});
  }
  return print_list(document, rows, "llll", options.format);
}

Result<> create_token(ApiClient& client, const Options& options) {
  const std::string body = Json{{"user", options.user}, {"role", options.role}}.dump(
      -1, ' ', false, Json::error_handler_t::replace);
  TRY_ASSIGN(const Json token, client.create("/v1/tokens", body));
  if (options.format == "json") return print_to_stdout(token.dump(1) + '\n');
  fmt::print(stderr, "This is token {}. It cannot be shown again.\n", token.value("id", ""));
  return print_to_stdout(token.value("token", "") + '\n');
}

Result<> revoke_token(ApiClient& client, const std::string& id) {
  TRY_ASSIGN(const Json document, client.ask({.path = "/v1/tokens"}));
  const auto has_the_id = [&](const Json& token) { return token.at("id") == id; };
  const Json& tokens = document.at("tokens");
  return client.remove("/v1/tokens/" + percent_encode(id),
                       std::any_of(tokens.begin(), tokens.end(), has_the_id));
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
      ->type_name("analyst|admin")
      ->check(CLI::IsMember({"analyst", "admin"}).description(""));
  add_list_format_option(create, options->format);
  on_run_remote(create, [options](ApiClient& client) { return create_token(client, *options); });

  CLI::App& revoke =
      *tokens.add_subcommand("revoke", "Make a token useless, on every node at once");
  revoke.add_option("id", options->id, "As `tokens` lists it")->required();
  on_run_remote(revoke, [options](ApiClient& client) { return revoke_token(client, options->id); });
}

}  // namespace patchcensus
