// The files in which AWS's tools keep their profiles: ~/.aws/config and ~/.aws/credentials.
#pragma once

#include <map>
#include <string>

#include "base/result.h"

namespace patchcensus {

using Profile = std::map<std::string, std::string>;

// Empty if it is not set.
[[nodiscard]] std::string variable(const char* name);

// Problem::not_found if neither file has it.
[[nodiscard]] Result<Profile> read_profile(const std::string& name);

// What a profile's credential_process prints. An error's message is only the reason. It quotes
// neither the command nor its output, which may hold secrets.
[[nodiscard]] Result<std::string> run_credential_process(std::string command);

}  // namespace patchcensus
