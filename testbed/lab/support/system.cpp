#include "support/system.hpp"

#include <fcntl.h>
#include <sched.h>
#include <sys/socket.h>
#include <unistd.h>

namespace vento::lab {
namespace {

bool set_buffer_size(int socket, int privileged_option, int option, int byte_count) {
  if (setsockopt(socket, SOL_SOCKET, privileged_option, &byte_count, sizeof byte_count) == 0) return true;
  check_result(setsockopt(socket, SOL_SOCKET, option, &byte_count, sizeof byte_count),
               "set a socket buffer size");
  return false;
}

}  // namespace

FileDescriptor::FileDescriptor(const std::string& path, int flags)
    : descriptor_(check_result(open(path.c_str(), flags | O_CLOEXEC, 0644), path.c_str())) {}

FileDescriptor::~FileDescriptor() { close(descriptor_); }

void FileDescriptor::write_all(std::string_view text) const {
  while (!text.empty()) {
    text.remove_prefix(check_result(write(descriptor_, text.data(), text.size()), "write"));
  }
}

void enter_namespace(const std::string& path) {
  check_result(setns(FileDescriptor(path, O_RDONLY).get(), CLONE_NEWNET), "setns");
}

bool set_receive_buffer_size(int socket, int byte_count) {
  return set_buffer_size(socket, SO_RCVBUFFORCE, SO_RCVBUF, byte_count);
}

void set_send_buffer_size(int socket, int byte_count) {
  set_buffer_size(socket, SO_SNDBUFFORCE, SO_SNDBUF, byte_count);
}

}  // namespace vento::lab
