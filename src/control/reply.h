#pragma once

#include <functional>

#include "base/result.h"

namespace patchcensus {

// Called once, on the loop's thread, and perhaps before the function that took it returns.
template <class T = void>
using Reply = std::function<void(Result<T>)>;

}  // namespace patchcensus
