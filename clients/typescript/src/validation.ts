// Plain JavaScript has no type checker, and the encoders drop or convert what does not fit.

import { create, fromBinary, ScalarType, toBinary, type DescField, type DescMessage, type MessageInitShape, type MessageShape } from "@bufbuild/protobuf";

import { FencetxError } from "./errors.js";

/** checkString refuses a lone surrogate, which an encoder would replace with U+FFFD. */
export function checkString(path: string, value: unknown): void {
  if (typeof value === "string" && /\p{Surrogate}/u.test(value)) {
    throw newFieldError(path, "is not valid Unicode");
  }
}

/** checkPresent refuses a missing argument, which the encoder would replace with a zero value. */
export function checkPresent(path: string, value: unknown): void {
  if (value === undefined || value === null) {
    throw newFieldError(path, `is ${value}`);
  }
}

/** newFieldError returns the error for the field at path. */
export function newFieldError(path: string, problem: string): FencetxError {
  return new FencetxError("invalid_argument", `${path} ${problem}`);
}

/** MessageCheck validates one message of a request further. */
export type MessageCheck = (path: string, schema: DescMessage, fields: Record<string, unknown>) => void;

/** The results of copyRequest, which no application's code can change. */
const copies = new WeakSet<object>();

/** copyRequest validates input, and returns a copy that its caller's later changes do not affect. */
export function copyRequest<Schema extends DescMessage>(schema: Schema, input: MessageInitShape<Schema>, checkFurther?: MessageCheck): MessageShape<Schema> {
  if (copies.has(input)) {
    return input as MessageShape<Schema>;
  }
  checkMessage("request", schema, input, checkFurther);
  try {
    const copy = fromBinary(schema, toBinary(schema, create(schema, input)));
    copies.add(copy);
    return copy;
  } catch (cause) {
    throw new FencetxError("invalid_argument", `${schema.name}: ${String(cause)}`, { cause });
  }
}

/** checkMessage refuses an unknown field or a value of another type, at any depth of the initializer value. */
export function checkMessage(path: string, schema: DescMessage, value: unknown, checkFurther?: MessageCheck): void {
  // Wrappers and Struct have representations of their own.
  if (/^google\.protobuf\.(\w*Value|Struct)$/.test(schema.typeName)) {
    return;
  }
  checkPlainObject(path, value);
  const fields = value as Record<string, unknown>;
  // The encoder also reads inherited properties.
  for (const name of new Set([...Object.keys(fields), ...schema.members.map(({ localName }) => localName)])) {
    const content = fields[name];
    if (name === "$typeName" || name === "$unknown" || content === undefined || content === null) {
      continue;
    }
    const member = schema.members.find(({ localName }) => localName === name);
    if (member?.kind !== "oneof") {
      checkField(`${path}.${name}`, member, content, checkFurther);
    } else if (Object.values(content).some((part) => part !== undefined)) {
      const selection = content as { case?: string; value?: unknown };
      const field = member.fields.find(({ localName }) => localName === selection.case);
      checkField(`${path}.${name}.${selection.case}`, field, selection.value, checkFurther);
    }
  }
  checkFurther?.(path, schema, fields);
}

function checkPlainObject(path: string, value: unknown): void {
  if (Object.prototype.toString.call(value) !== "[object Object]") {
    throw newFieldError(path, "is not a plain object");
  }
}

function checkField(path: string, field: DescField | undefined, content: unknown, checkFurther?: MessageCheck): void {
  if (field === undefined) {
    throw newFieldError(path, "is an unknown field");
  }
  if ((field.fieldKind === "list") !== Array.isArray(content) && field.scalar !== ScalarType.BYTES) {
    throw newFieldError(path, Array.isArray(content) ? "is an array; expected one value" : "is not an array");
  }
  if (field.fieldKind === "map") {
    checkPlainObject(path, content);
  }
  const isContainer = field.fieldKind === "list" || field.fieldKind === "map";
  for (const [key, element] of Object.entries(isContainer ? (content as object) : [content])) {
    const elementPath = isContainer ? `${path}[${key}]` : path;
    if (field.message !== undefined) {
      checkMessage(elementPath, field.message, element, checkFurther);
    } else if (!matchesScalar(field.scalar, element)) {
      throw newFieldError(elementPath, `has the ${typeof element} value "${String(element).slice(0, 64)}", which its type cannot represent`);
    }
    checkString(elementPath, key);
    checkString(elementPath, element);
  }
}

/** matchesScalar leaves the ranges to the encoder. scalar is undefined for an enum. */
function matchesScalar(scalar: ScalarType | undefined, value: unknown): boolean {
  switch (scalar) {
    case ScalarType.STRING:
      return typeof value === "string";
    case ScalarType.BOOL:
      return typeof value === "boolean";
    case ScalarType.BYTES:
      return value instanceof Uint8Array;
    case ScalarType.FLOAT:
    case ScalarType.DOUBLE:
      return typeof value === "number";
    default:
      return typeof value === "bigint" || Number.isSafeInteger(value) || (typeof value === "string" && /^-?\d+$/.test(value));
  }
}
