# The toolchain of `./dev windows`: what tools/unpack_windows_root.sh has left in build-windows/root.
set(CMAKE_SYSTEM_NAME Windows)
set(CMAKE_SYSTEM_PROCESSOR AMD64)
get_filename_component(WINDOWS_ROOT ${CMAKE_CURRENT_LIST_DIR}/../build-windows/root ABSOLUTE)
set(CMAKE_CXX_COMPILER ${WINDOWS_ROOT}/bin/clang++)
set(CMAKE_AR ${WINDOWS_ROOT}/bin/ar)
set(CMAKE_RANLIB ${WINDOWS_ROOT}/bin/ranlib)
set(CMAKE_RC_COMPILER true) # The linker compiles resources.
set(CMAKE_TRY_COMPILE_TARGET_TYPE STATIC_LIBRARY)
