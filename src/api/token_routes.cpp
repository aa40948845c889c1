#include "api/documents.h"
#include "api/routes.h"

namespace patchcensus {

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
  const Json user = call.body->value("user", Json());
  const Json role = call.body->value("role", Json("analyst"));
  if (!user.is_string() || (role != "analyst" && role != "admin")) {
    return call.refuse(
        {Problem::bad_input, R"(A token needs a "user", and its "role" is "analyst" or "admin".)"});
  }
  call.control().tokens.create(call.caller, user, role == "admin" ? Role::admin : Role::analyst,
                               call.replying([](const NewToken& token) {
                                 Json document = document_of(token.record);
                                 document["token"] = token.secret;
                                 return json_response(document, 201);
                               }));
}

void revoke_token(const Call& call) {
  call.control().tokens.revoke(call.caller, call.parts.front(),
                               call.replying([] { return Response{204}; }));
}

}  // namespace patchcensus
