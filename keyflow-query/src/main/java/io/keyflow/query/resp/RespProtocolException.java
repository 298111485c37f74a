package io.keyflow.query.resp;

/** A request is malformed or over a limit, so the rest of the connection cannot be parsed. */
final class RespProtocolException extends Exception {
  RespProtocolException(String message) {
    super(message);
  }
}
