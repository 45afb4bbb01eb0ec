var Gm=r=>r/2**32|0,Xm=r=>r>>>0;function su(r,e,t,n){let s=Gm(t),o=Xm(t);r.setUint32(e,n?o:s,n),r.setUint32(e+4,n?s:o,n)}function Lo(r){return r instanceof Uint8Array||ArrayBuffer.isView(r)&&r.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in r&&r.BYTES_PER_ELEMENT===1}var Io=r=>r?`"${r}" `:"";function xr(r,e=""){if(typeof r!="number")throw new TypeError(Io(e)+"expected number, got "+typeof r);if(!Number.isSafeInteger(r)||r<0)throw new RangeError(Io(e)+"expected integer >= 0, got "+r);return r}function iu(r,e=""){if(typeof r!="boolean")throw new TypeError(Io(e)+"expected boolean, got type="+typeof r);return r}function It(r,e,t=""){if(Lo(r)&&(e===void 0||r.length===e))return r;e!==void 0&&xr(
e,"length");let n=Lo(r),s=e!==void 0?` of length ${e}`:"",o=n?`length=${r.length}`:`type=${typeof r}`,i=Io(t)+"expected Uint8Array"+s+", got "+o;throw n?new RangeError(i):new TypeError(i)}function Oc(r,e=!0){if(e!==!0&&e!==!1)throw new TypeError('"checkFinished" expected boolean, got type='+typeof e);if(r.destroyed)throw new Error("hash was destroyed");if(e&&r.finished)throw new Error(
"digest() was already called")}function au(r,e){It(r,void 0,"output");let t=e.outputLen;if(!(r.length>=t))throw new RangeError('"output" expected length >= '+t)}function Bo(...r){for(let e=0;e<r.length;e++)r[e].fill(0)}function Mc(r){return new DataView(r.buffer,r.byteOffset,r.byteLength)}var cu=typeof Uint8Array.from([]).toHex=="function"&&typeof Uint8Array.fromHex=="function",Ym=Array.from({length:256},(r,e)=>e.toString(16).padStart(2,"0"));function We(r){if(It(r),cu)return r.toHex();
let e=[],t="";for(let n of r)e.push(Ym[n]),e.length===4096&&(t+=e.join(""),e.length=0);return t+e.join("")}function ou(r){return r>=48&&r<=57?r-48:r>=65&&r<=70?r-55:r>=97&&r<=102?r-87:void 0}function De(r){
if(typeof r!="string")throw new TypeError("hex string expected, got "+typeof r);if(cu)try{return Uint8Array.fromHex(r)}catch(s){throw s instanceof SyntaxError?new RangeError(s.message):s}let e=r.length,
t=e/2;if(e%2)throw new RangeError("hex string expected, got unpadded hex of length "+e);let n=new Uint8Array(t);for(let s=0,o=0;s<t;s++,o+=2){let i=ou(r.charCodeAt(o)),a=ou(r.charCodeAt(o+1));if(i===void 0||
a===void 0){let c=r[o]+r[o+1];throw new RangeError('hex string expected, got non-hex character "'+c+'" at index '+o)}n[s]=i*16+a}return n}function _t(...r){let e=0;for(let n=0;n<r.length;n++){let s=r[n];It(s),e+=s.length}let t=new Uint8Array(e);for(let n=0,s=0;n<r.length;n++){let o=r[n];t.set(o,s),s+=o.length}return t}function Tc(r,e,t,n=!1){let s=Uint8Array.prototype,o=Object.getPrototypeOf,i=ArrayBuffer.isView,a=Object.prototype.hasOwnProperty,c=Object.getOwnPropertyDescriptor(o(s),Symbol.toStringTag).get;return Object.
freeze(Object.assign((l,u)=>n&&u!==void 0||!i(l)||o(l)!==s||c.call(l)!=="Uint8Array"||a.call(l,"length")||a.call(l,"buffer")||a.call(l,"byteOffset")||a.call(l,"byteLength")||l.length>e?r(l,u):t(l,l.length),
r))}function Zm(r,e,t){let n=e(void 0);return r.outputLen=n.outputLen,r.blockLen=n.blockLen,r.canXOF=n.canXOF,r.create=s=>e(s),t&&Object.assign(r,t),Object.freeze(r)}function Rc(r,e){return Zm((n,s)=>{
let o=r(s);try{return o.update(n).digest()}catch(i){throw o.destroy(),i}},r,e)}function Pn(r=32){xr(r,"bytesLength");let e=typeof globalThis=="object"?globalThis.crypto:null;if(typeof e?.getRandomValues!="function")throw new Error("crypto.getRandomValues must be defined");if(r>65536)
throw new RangeError(`"bytesLength" expected <= 65536, got ${r}`);return e.getRandomValues(new Uint8Array(r))}var _c=r=>({oid:Uint8Array.from([6,9,96,134,72,1,101,3,4,2,r])});var Ss=class{blockLen;outputLen;canXOF=!1;padOffset;isLE;buffer;view;finished=!1;length=0;pos=0;destroyed=!1;constructor(e,t,n,s){xr(e,"blockLen"),xr(t,"outputLen"),xr(n,"padOffset"),iu(s,"isLE"),this.
blockLen=e,this.outputLen=t,this.padOffset=n,this.isLE=s,this.buffer=new Uint8Array(e),this.view=Mc(this.buffer)}update(e){Oc(this),It(e);let{view:t,buffer:n,blockLen:s}=this,o=e.length,i=!1;for(let a=0;a<
o;){let c=Math.min(s-this.pos,o-a);if(c===s){if(o-a<2*s&&e.byteLength-a>=s){n.set(o===s?e:e.subarray(a,a+s)),this.process(t,0),n.fill(0),a+=s,i=!0;continue}let f=Mc(e);for(;s<=o-a;a+=s)this.process(f,
a);i=!0;continue}n.set(a===0&&c===o?e:e.subarray(a,a+c),this.pos),this.pos+=c,a+=c,this.pos===s&&(this.process(t,0),this.pos=0,i=!0)}return this.length+=e.length,i&&this.roundClean(),this}digestInto(e){
Oc(this),au(e,this),this.finished=!0;let{buffer:t,view:n,blockLen:s,isLE:o}=this,{pos:i}=this;t[i++]=128,t.fill(0,i),this.padOffset>s-i&&(this.process(n,0),t.fill(0)),su(n,s-8,this.length*8,o),this.process(
n,0),this.roundClean();let a=this.outputLen,c=a/4,f=this.get();if(a%4||c>f.length)throw new Error("invalid outputLen");for(let l=0,u=0;l<c;l++,u+=4){let h=f[l];o?(e[u]=h,e[u+1]=h>>>8,e[u+2]=h>>>16,e[u+
3]=h>>>24):(e[u]=h>>>24,e[u+1]=h>>>16,e[u+2]=h>>>8,e[u+3]=h)}}digest(){let{buffer:e,outputLen:t}=this;this.digestInto(e);let n=e.slice(0,t);return this.destroy(),n}_cloneIntoMeta(e){let{buffer:t,length:n,
finished:s,destroyed:o,pos:i}=this;return e.destroyed=o,e.finished=s,e.length=n,e.pos=i,i&&e.buffer.set(t),e}clone(){return this._cloneInto()}};function Lc(r,e,t){let n=0;for(let s=2,o=0;o<r.length;s++){
let i=2;for(;s%i;)i++;if(i===s){let a=e(s)%1*4294967296|0;r[o++]=a,n=(n<<5)-n+a|0}}if(n!==t)throw new Error("invalid SHA2 constants");return r}var Ic=Lc(new Uint32Array(8),Math.sqrt,-1516613119);var Bc=Uint32Array.from([1779033703,4089235720,3144134277,2227873595,1013904242,4271175723,2773480762,1595750129,1359893119,2917565137,2600822924,725511199,528734635,4215389547,1541459225,327033209]);var fu=Lc(new Int32Array(64),Math.cbrt,-366505483),Co=new Int32Array(new ArrayBuffer(64)),Cc=!1;function hu(r,e,t){r[e]=t>>>24,r[e+1]=t>>>16,r[e+2]=t>>>8,r[e+3]=t}var Jm=new Int32Array(8);function du(r,e){
let t=r[0],n=r[1],s=r[2],o=r[3],i=r[4],a=r[5],c=r[6],f=r[7],l=0,u=0;for(let h=0;h<64;h+=2){let d=h&15,m=e[d];if(h>=16){let x=e[d+1&15],y=e[d+14&15];m=(m+((x>>>7|x<<25)^(x>>>18|x<<14)^x>>>3)|0)+(e[d+9&
15]+((y>>>17|y<<15)^(y>>>19|y<<13)^y>>>10)|0)|0,e[d]=m}l=((f+fu[h]|0)+m|0)+(c^i&(a^c))|0,l=l+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&n^s&(t^n))|
0,f=c,c=a,a=i,i=o+l|0,o=s,s=n,n=t,t=l+u|0;let g=h+1&15,p=e[g];if(h>=16){let x=e[g+1&15],y=e[g+14&15];p=(p+((x>>>7|x<<25)^(x>>>18|x<<14)^x>>>3)|0)+(e[g+9&15]+((y>>>17|y<<15)^(y>>>19|y<<13)^y>>>10)|0)|0,
e[g]=p}l=((f+fu[h+1]|0)+p|0)+(c^i&(a^c))|0,l=l+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&n^s&(t^n))|0,f=c,c=a,a=i,i=o+l|0,o=s,s=n,n=t,t=l+u|0}r[0]=
t+r[0]|0,r[1]=n+r[1]|0,r[2]=s+r[2]|0,r[3]=o+r[3]|0,r[4]=i+r[4]|0,r[5]=a+r[5]|0,r[6]=c+r[6]|0,r[7]=f+r[7]|0}function Qm(r,e,t,n,s,o){o.set(t);for(let a=0;;a+=64){let c=Math.min(64,Math.max(0,e-a)),f=0;
for(;f+4<=c;f+=4){let d=a+f;s[f>>>2]=r[d]<<24|r[d+1]<<16|r[d+2]<<8|r[d+3]}for(let d=f>>>2;d<16;d++)s[d]=0;let l=0,u=24;for(;f<c;f++,u-=8)l|=r[a+f]<<u;e>=a&&c<64&&(s[f>>>2]=l|128<<u);let h=e-a<56;if(h&&
(s[15]=e*8),du(o,s),h)break}let i=new Uint8Array(n);for(let a=0;a<n;a+=4)hu(i,a,o[a>>>2]);return i}function e0(r,e,t,n){let s=!Cc,o=s?Co:new Int32Array(16),i=s?Jm:new Int32Array(8);s&&(Cc=!0);try{return Qm(
r,e,t,n,o,i)}finally{for(let a=0;a<16;a++)o[a]=0;for(let a=0;a<8;a++)i[a]=0;s&&(Cc=!1)}}function t0(r,e){let t=r.outputLen;return Tc(r,119,(n,s)=>e0(n,s,e,t))}var Nc=class extends Ss{S;constructor(e,t){
super(64,e,8,!1);let n=new Int32Array(8);n.set(t),this.S=n}get(){return this.S}_cloneInto(e){return(e||=new this.constructor).S.set(this.S),this._cloneIntoMeta(e)}process(e,t){for(let n=0;n<16;n++,t+=
4)Co[n]=e.getInt32(t,!1);du(this.S,Co)}roundClean(){for(let e=0;e<16;e++)Co[e]=0}destroy(){this.destroyed=!0,this.buffer.fill(0);for(let e=0;e<8;e++)this.S[e]=0}},Uc=class extends Nc{constructor(){super(
32,Ic)}};var lu=(()=>{let r=new Uint32Array(160),e=BigInt,t=e(2),n=e(3),s=e(2**32);for(let o=2,i=0;i<160;o++){let a=2;for(;o%a;)a++;if(a<o)continue;let c=e(o)<<e(192),f=e(Math.ceil(Math.cbrt(o)*2**40))<<e(24),
l;do l=f,f=(t*l+c/(l*l))/n;while(f<l);r[i++]=Number(l/s),r[i++]=Number(l%s)}return r})(),Ho=new Uint32Array(16),No=new Uint32Array(16),r0=new Int32Array(16),Hc=!1;function pu(r,e,t){let n=r[0]|0,s=r[1]|
0,o=r[2]|0,i=r[3]|0,a=r[4]|0,c=r[5]|0,f=r[6]|0,l=r[7]|0,u=r[8]|0,h=r[9]|0,d=r[10]|0,m=r[11]|0,g=r[12]|0,p=r[13]|0,x=r[14]|0,y=r[15]|0;for(let k=0;k<80;k++){let T=k&15;if(k>=16){let O=e[T+1&15],B=t[T+1&
15],H=e[T+14&15],G=t[T+14&15],Q=O>>>1^B<<31^O>>>8^B<<24^O>>>7,ie=O<<31^B>>>1^O<<24^B>>>8^O<<25^B>>>7,se=H>>>19^G<<13^H<<3^G>>>29^H>>>6,Ee=H<<13^G>>>19^H>>>29^G<<3^H<<26^G>>>6,He=t[T+9&15]+t[T]+(ie>>>0)+
(Ee>>>0);e[T]=e[T+9&15]+e[T]+Q+se+(He/2**32|0),t[T]=He}let v=u>>>14^h<<18^u>>>18^h<<14^u<<23^h>>>9,D=u<<18^h>>>14^u<<14^h>>>18^u>>>9^h<<23,U=(y>>>0)+lu[2*k+1]+t[T]+((p^h&(m^p))>>>0)+(D>>>0),X=x+lu[2*k]+
e[T]+(g^u&(d^g))+v,W=n>>>28^s<<4^n<<30^s>>>2^n<<25^s>>>7,z=n<<4^s>>>28^n>>>2^s<<30^n>>>7^s<<25,Y=n&o^a&(n^o),Z=s&i^c&(s^i);x=g,y=p,g=d,p=m,d=u,m=h;let K=(l>>>0)+U;u=f+X+(K/2**32|0)|0,h=K|0,f=a,l=c,a=o,
c=i,o=n,i=s;let V=U+(z>>>0)+(Z>>>0);n=X+W+Y+(V/2**32|0)|0,s=V|0}let b=(r[1]>>>0)+(s>>>0);r[0]+=n+(b/2**32|0),r[1]=b,b=(r[3]>>>0)+(i>>>0),r[2]+=o+(b/2**32|0),r[3]=b,b=(r[5]>>>0)+(c>>>0),r[4]+=a+(b/2**32|
0),r[5]=b,b=(r[7]>>>0)+(l>>>0),r[6]+=f+(b/2**32|0),r[7]=b,b=(r[9]>>>0)+(h>>>0),r[8]+=u+(b/2**32|0),r[9]=b,b=(r[11]>>>0)+(m>>>0),r[10]+=d+(b/2**32|0),r[11]=b,b=(r[13]>>>0)+(p>>>0),r[12]+=g+(b/2**32|0),
r[13]=b,b=(r[15]>>>0)+(y>>>0),r[14]+=x+(b/2**32|0),r[15]=b}function uu(r,e,t){if(t+4<=e)return r[t]<<24|r[t+1]<<16|r[t+2]<<8|r[t+3];let n=0;for(let s=0;s<4&&t+s<=e;s++)n|=(t+s<e?r[t+s]:128)<<24-8*s;return n}
function n0(r,e,t,n,s,o,i){s.set(t);let a=e<112?128:256;for(let f=0;f<a;f+=128){for(let l=0;l<16;l++)o[l]=uu(r,e,f+l*8),i[l]=uu(r,e,f+l*8+4);f+128===a&&(i[15]=e*8),pu(s,o,i)}let c=new Uint8Array(n);for(let f=0;f<
n;f+=4)hu(c,f,s[f>>>2]);return c}function s0(r,e,t,n){let s=!Hc,o=s?r0:new Int32Array(16),i=s?Ho:new Uint32Array(16),a=s?No:new Uint32Array(16);s&&(Hc=!0);try{return n0(r,e,t,n,o,i,a)}finally{Bo(o,i,a),
s&&(Hc=!1)}}function o0(r,e){let t=r.outputLen;return Tc(r,239,(n,s)=>s0(n,s,e,t))}var Pc=class extends Ss{S;constructor(e,t){super(128,e,16,!1),this.S=new Int32Array(t)}get(){return this.S}_cloneInto(e){
return(e||=new this.constructor).S.set(this.S),this._cloneIntoMeta(e)}process(e,t){for(let n=0;n<16;n++,t+=8)Ho[n]=e.getUint32(t),No[n]=e.getUint32(t+4);pu(this.S,Ho,No)}roundClean(){Bo(Ho,No)}destroy(){
this.destroyed=!0,Bo(this.buffer,this.S)}},Dc=class extends Pc{constructor(){super(64,Bc)}};var Uo=t0(Rc(()=>new Uc,_c(1)),Ic);var Fc=o0(Rc(()=>new Dc,_c(3)),Bc);var Le=class extends Error{failure;name="Lie";constructor(e){super(`a server's answer failed the check "${e}"`),this.failure=e}};function w(r,e){if(!r)throw new Le(e)}var Po=Array.from("0123456789abcdef",r=>r.charCodeAt(0)),mu=Float64Array.from({length:128},(r,e)=>Po.includes(e)?Po.indexOf(e):Number.NaN),i0=54e4,Bt=class{bytes;offset=0;items=0;constructor(e){this.bytes=
e}count(e){let t=this.length(e);return this.items+=t,w(this.items<=i0+this.bytes.length/32,"Malformed"),t}get left(){return this.bytes.length-this.offset}skip(e){return w(e<=this.left,"Malformed"),this.
offset+=e,this.offset-e}take(e){return this.bytes.subarray(this.skip(e),this.offset)}hex(e){let t=[];for(let n=this.skip(e);n<this.offset;n++){let s=this.bytes[n];t.push(Po[s>>4],Po[s&15])}return String.
fromCharCode(...t)}number(e){let t=0;for(let n=this.skip(e),s=this.offset-1;s>=n;s--)t=t*256+this.bytes[s];return t}length(e=2**31-1){let t=0;for(let n=0;n<5;n++){let s=this.number(1);if(t+=(s&127)*128**
n,s<128)return w((s>0||n===0)&&t<=e&&t<=this.left,"Malformed"),t}throw new Le("Malformed")}},As=class{buffer=new Uint8Array(64);size=0;grow(e){if(this.size+e>this.buffer.length){let t=new Uint8Array(2*
(this.size+e));t.set(this.buffer),this.buffer=t}return this.size+=e,this.size-e}put(e){let t=this.grow(e.length);this.buffer.set(e,t)}hex(e){for(let t=this.grow(e.length/2),n=0;n<e.length;t++,n+=2){let s=16*
mu[e.charCodeAt(n)]+mu[e.charCodeAt(n+1)];if(Number.isNaN(s))throw new RangeError("expected lower-case hexadecimal digits");this.buffer[t]=s}}number(e,t){if(!Number.isInteger(t)||t<0||t>=256**e)throw new RangeError(
`${t} does not fit in ${e} bytes`);for(let n=this.grow(e),s=t;n<this.size;n++,s>>>=8)this.buffer[n]=s}length(e){let t=e;for(;t>=128;t>>>=7)this.number(1,t&127|128);this.number(1,t)}clear(){this.size=0}finish(){
return this.buffer.subarray(0,this.size)}};function oe(r,e){let t=new As;return r.write(t,e),t.finish()}function Ge(r,e){let t=new Bt(e),n=r.read(t);return w(t.left===0,"Malformed"),n}function gu(r,e){let t=new Bt(e),n=r.read(t),s=new Map;for(let o=-1;t.left>0;){let i=t.number(1);w(i>o,"Malformed"),s.set(i,t.take(t.length())),o=i}return{value:n,additions:s}}function wu(r){return{read:e=>e.
number(r),write:(e,t)=>e.number(r,t)}}var lt=wu(1),_=wu(4),N={read:r=>BigInt(r.number(4))+(BigInt(r.number(4))<<32n),write(r,e){r.number(4,Number(e&0xffffffffn)),r.number(4,Number(e>>32n))}};function yt(...r){
return{read(e){let t=r[e.number(1)];return w(t!==void 0,"Malformed"),t},write(e,t){let n=r.indexOf(t);if(n<0)throw new RangeError(`${String(t)} is not one of ${r.join(", ")}`);e.number(1,n)}}}var Ve=yt(
!1,!0),ot={read:r=>new Uint8Array(r.take(r.length())),write(r,e){r.length(e.length),r.put(e)}},a0=new TextDecoder("utf-8",{fatal:!0,ignoreBOM:!0}),c0=new TextEncoder;function or(r){return c0.encode(r)}
var ge={read(r){try{return a0.decode(r.take(r.length()))}catch{throw new Le("Malformed")}},write:(r,e)=>ot.write(r,or(e))};function Hr(r){return{read:e=>e.hex(r),write(e,t){if(t.length!==2*r)throw new RangeError(
`expected ${2*r} hexadecimal digits`);e.hex(t)}}}function P(r){return{read:e=>Ve.read(e)?r.read(e):null,write(e,t){Ve.write(e,t!==null),t!==null&&r.write(e,t)}}}function R(r,e){return{read(t){let n=[];
for(let s=t.count(e);s>0;s--)n.push(r.read(t));return n},write(t,n){t.length(n.length);for(let s of n)r.write(t,s)}}}function we(r,e){return{read:t=>[r.read(t),e.read(t)],write(t,n){r.write(t,n[0]),e.
write(t,n[1])}}}function yu(r,e){let t=R(we(ge,r),e),n=([s])=>We(oe(ge,s));return{read(s){let o=t.read(s),i=o.map(n);return w(i.every((a,c)=>(i[c-1]??"")<a),"Malformed"),new Map(o)},write:(s,o)=>t.write(
s,[...o].sort((i,a)=>n(i)<n(a)?-1:1))}}function M(r){let e=Object.entries(r).map(([t,n])=>({name:t,field:n}));return{read(t){let n={};for(let{name:s,field:o}of e)n[s]=o.read(t);return n},write(t,n){for(let{
name:s,field:o}of e)o.write(t,n[s])}}}function Do(r,e){return{read:t=>({...r.read(t),...e.read(t)}),write(t,n){r.write(t,n),e.write(t,n)}}}function Fo(r,e){let[t,n]=[yt(0,1,2),P(r)];return{read(s){let o=t.
read(s);return o===2?[n.read(s),e.read(s)]:[o===1?r.read(s):null,void 0]},write(s,[o,i]){i!==void 0&&t.write(s,2),n.write(s,o),i!==void 0&&e.write(s,i)}}}function jo(r,e,t){return{read:n=>e(r.read(n)),
write:(n,s)=>r.write(n,t(s))}}var cn={value:yt()};function pe(r){let e=Object.entries(r).map(([n,s])=>({kind:n,body:M(s)})),t=yt(...e);return{read(n){let{kind:s,body:o}=t.read(n);return{kind:s,...o.read(
n)}},write(n,s){let o=e.find(({kind:i})=>i===s.kind);if(!o)throw new RangeError(`unknown kind ${String(s.kind)}`);t.write(n,o),o.body.write(n,s)}}}var Dn=3,Nr=1,xu=2,ut=3,ir=1,Os=4,S=Hr(32),L=Hr(32),qe=Hr(64),Qe=Hr(16),Te="00".repeat(32);function ae(r){return M({value:r,signature:qe})}var jc=yt("Member","Moderator","Owner"),Ms=yt("SinceJoin","Fu\
ll"),$o=M({name:ge,home:P(L)}),qc=pe({Salt:{value:Qe},Hash:{value:S}}),qo=M({position:N,cover:qc}),$c=Hr(16),f0=pe({Homeless:{},Home:{home:L},Demoted:{home:P(L),demoted:N},Named:{home:P(L),demoted:P(N),
naming:qo},Keyed:{home:P(L),demoted:P(N),naming:P(qo),recovery:$c,number:_}}),Ur=jo(M({role:jc,joined:N,joined_at:_,floor:N,name:ge,end:f0}),({name:r,end:e,...t})=>{let{home:n,demoted:s,naming:o}={home:null,
demoted:null,naming:null,...e},i=e.kind==="Keyed"?{recovery:e.recovery,number:e.number}:{recovery:null,number:0};return{...t,profile:{name:r,home:n},demoted:s,naming:o,keys:i}},({profile:{name:r,home:e},
demoted:t,naming:n,keys:{recovery:s,number:o},...i})=>s?{...i,name:r,end:{kind:"Keyed",home:e,demoted:t,naming:n,recovery:s,number:o}}:{...i,name:r,end:n?{kind:"Named",home:e,demoted:t,naming:n}:t===null?
e===null?{kind:"Homeless"}:{kind:"Home",home:e}:{kind:"Demoted",home:e,demoted:t}}),bu=M({expires:_,uses:P(_)}),l0=M({maker:L,position:N,use:pe({Link:{},Offer:{},Gated:{gate:M({is_paused:Ve,per_minute:P(
_)})}})}),Ko=jo(M({expires:_,end:Fo(_,l0)}),({expires:r,end:[e,t]})=>({expires:r,uses:e,origin:t?{maker:t.maker,position:t.position,is_offer:t.use.kind==="Offer"}:null,gate:t?.use.kind==="Gated"?t.use.
gate:{is_paused:!1,per_minute:null}}),({expires:r,uses:e,origin:t,gate:n})=>{let s={kind:t?.is_offer?"Offer":"Link"},o=n.is_paused||n.per_minute!==null?{kind:"Gated",gate:n}:s;return{expires:r,end:[e,
t?{...t,use:o}:void 0]}}),Kc=M({user:L,time:_}),u0=M({read_only:Ve,slow_s:_,no_circles:Ve,guarded:Ve,heir:P(L),closed:Ve}),Wc={read_only:!1,slow_s:0,no_circles:!1,guarded:!1,heir:null,closed:!1},Wo=jo(
M({name:ge,topic:ge,full_since:P(N),retention_s:P(_),keys_open:Ve,keys:yu(ot,128),end:Fo(N,Fo(Kc,M({losses:R(N,1024),namings:we(P(qo),P(qo)),rules:u0})))}),({end:[r,e],...t})=>({...t,seal:r,format:e===
void 0?Nr:e[1]===void 0?xu:ut,closed:e?.[0]??null,losses:e?.[1]?.losses??[],namings:e?.[1]?.namings??[null,null],rules:e?.[1]?.rules??Wc}),({seal:r,format:e,closed:t,losses:n,namings:s,rules:o,...i})=>{
let a=[t,e>xu?{losses:n,namings:s,rules:o}:void 0];return{...i,end:[r,e>Nr?a:void 0]}}),fn=M({settings:S,roster:S,members:N,bans:S,invites:S}),Ts=pe({Settings:{value:S},Roster:{root:S,members:N},Bans:{
value:S},Invites:{value:S}});function Rs(r){return pe({Empty:{},Leaf:{key:L,value:r},Branch:{},Pruned:{value:S}})}var Fn=M({version:lt,owner:L,server:L,salt:Qe}),jn=M({version:lt,group:S,previous:S,tenure:_,server:L}),zo=M({order:ae(jn),key:L}),qn=M({version:lt,group:S,previous:S,owner:L}),h0=M({shared:_,records:ot,
owner:L,owner_key:L,has_standing_order:Ve}),_s=M({version:lt,group:S,after:S,server:L,overrules:P(h0)}),zc=M({version:lt,group:S,previous:S,tenure:_,server:L,key:L,number:_,copied:_,order:P(ae(_s)),entrustment:P(
qe)}),d0=pe({StandingOrder:{value:Ve},Standby:{value:P(L)},OwnerKey:{value:L}}),Pr=M({version:lt,group:S,previous:S,change:d0}),mt=pe({Genesis:{charter:ae(Fn),key:L,signature:qe},Handoff:{succession:ae(
zo),release:qe},Owner:{change:ae(qn),witness:qe},Loss:{value:zc,signature:qe},Amendment:{amendment:ae(Pr),consent:P(qe),witness:qe}}),ze=M({server:L,addresses:R(ge,8)}),Vo=M({hint:ze,serial:N,name:ge,
web:P(ge)}),vu=pe({Card:{value:ae(Vo)},Hint:{value:ze}}),Wt=M({skipped:_,records:R(mt),card:P(ae(Vo))});var Ct=M({recovery:L,appointment:qe,number:_,key:L,signature:qe}),ku=pe({First:{},Appointing:{value:$c},Certified:{value:Ct}}),Vc=pe({First:{value:S},Group:{id:S,hints:R(ze)},Handle:{value:ge}}),Gc=M(
{number:P(_),bytes:ot}),Xc=M({user:L,certificate:Ct,notes:R(Gc),groups:R(S)}),Go=M({home:L,vault:Xc}),Xo=M({home:L,recovery:L}),Yo=M({user:L,home:L,handle:ge});var p0=pe({ReadOnly:{value:Ve},SlowS:{value:_},NoCircles:{value:Ve},Guarded:{value:Ve},Heir:{value:P(L)},Closed:{value:Ve}}),m0=pe({Name:{value:ge},Topic:{value:ge},History:{value:Ms},RetentionS:{value:P(
_)},KeysOpen:{value:Ve},Key:{name:ge,value:P(ot)},Rule:{value:p0}}),Zo=pe({Message:{content_type:ge,body:ot},Create:{name:ge,history:Ms,profile:$o},Join:{invite:L,proof:qe,profile:$o},Add:{user:L},Leave:{},
Kick:{user:L},Ban:{user:L},Unban:{user:L},SetRole:{user:L,role:jc},SetProfile:{value:$o},Set:{value:m0},Invite:{key:L,terms:bu},Revoke:{key:L},Retract:{position:N,salt_hash:S},Purge:{ranges:R(M({start:N,
end:N}))},PassOwnership:{user:L,record:P(ae(qn))},Removal:{user:L},Expire:{before:N,retention_s:_},Seal:{position:N,previous:S,server:L},HandoffAborted:{server:L},Upgrade:{},Offer:{user:L},Accept:{},Decline:{},
Close:{value:Kc},Home:{home:L,contacts:R(vu,4)},SetName:{value:ge},SetHome:{value:P(L)},Loss:{tenure:_,first_lost:N,owner:P(M({user:L,is_admitted:Ve}))},Certify:{user:L,certificate:Ct},PauseInvite:{key:L,
is_paused:Ve},RateInvite:{key:L,per_minute:P(_)},Standby:{value:P(ze)}}),Eu=M({turn:P(_),covers:R(P(qc),2),signer:ku}),Ls={turn:null,covers:[],signer:{kind:"First"}},Su=M({version:lt,author:L,salt:Qe,
deadline:_,content:Zo}),Yc={read(r){let e=Su.read(r);return{...e,annex:e.version<ut?Ls:Eu.read(r)}},write(r,e){Su.write(r,e),e.version>=ut&&Eu.write(r,e.annex)}},ln=Do(Yc,M({signature:qe})),ht=M({stream:S,
entry:ln}),g0=yt("Message","Purge","State","Seal"),Au=pe({Full:{time:_,entry:ln,changes:R(Ts)},Withheld:{time:_,author:S,entry:S,purge:N},Stripped:{time:_,entry:ln,changes:R(Ts),purge:N}}),br=M({stream:S,
position:N,previous:S,tree:S,tenure:_,time:_,class:g0,messages:N,state:S,author:S,entry:S}),Dr=M({stream:S,position:N,id:S}),Ou=M({position:N,previous:S,peaks:R(S),roots:fn,messages:N,tenure:_,time:_});var Qo=yt("NoAccess","InviteInvalid","Banned","AlreadyMember","NotAllowed","NoSuchTarget","TooLarge","Misplaced","OwnerMustStay","DeadlinePassed","DeadlineTooFar","BadSignature","WrongHome","StaleChai\
n","HandoffUnderWay","NotMember","Unsettled","WrongTurn","WrongKey","ReadOnly","SlowMode","NoCircles","Guarded","InvitePaused","InviteBusy","GroupClosed"),w0={read(r){let e=Qo.read(r);return e==="Wron\
gTurn"||e==="WrongKey"||e==="SlowMode"||e==="InviteBusy"?{kind:e,value:_.read(r)}:e},write(r,e){Qo.write(r,Fr(e)),typeof e!="string"&&_.write(r,e.value)}};function Fr(r){return typeof r=="string"?r:r.
kind}function ei(r){return Jc(r,"WrongTurn")}function Jc(r,e){let t=r?.kind==="Refused"&&r.value;return typeof t=="object"&&t.kind===e?t.value:null}var y0=M({circle:S,name:ge,maker:L,expires:_}),x0=pe(
{SourceUnconfirmed:{},TargetUnconfirmed:{},TargetAhead:{value:_},TargetBehind:{value:_}}),b0=pe({Declined:{},Stalled:{},CopyFailed:{},Incompatible:{value:lt},NoRoom:{},Clocks:{value:x0}}),Qc=pe({Committed:{
value:br},Joined:{},Refused:{value:w0},Handoff:{value:b0},Pages:{value:S},Offers:{value:R(y0,256)},Homes:{homes:R(ze,3),last:S},Attempt:{value:N},Seal:{value:P(ln)},Among:{index:_,siblings:R(S,11)},Returns:{
value:R(we(S,N),2048)},Own:{value:R(we(N,S),1024)}}),ar=M({group:S,tenure:_,time:_,request:P(S),heads:R(Dr,2048),verdicts:R(Qc,258)}),Zc=M({opening:Ou,slots:ot,closing:R(S)}),ef=M({positions:M({start:N,
end:N}),subtrees:R(S,106),last:pe({Id:{value:S},Header:{value:br}}),changes:R(Ts,4)}),v0=M({span:Zc,skips:ot,purges:R(Zc)}),un=2048,Jo=524288,k0=M({head:P(M({header:br,peaks:R(S),roots:fn})),settings:Wo,
membership:R(Rs(Ur),Jo),seal:P(Zc),known:P(M({header:br,peaks:R(S),closing:R(S)})),page:P(v0),warrants:R(ln)}),E0=pe({Roster:{value:R(Rs(Ur),Jo)},Bans:{value:R(Rs(N),Jo)},Invites:{value:R(Rs(Ko),Jo)}}),
S0=pe({Slots:{value:ot},Skip:{value:ef}}),A0=M({what:yt("Group","DeletedGroup","User"),reason:ge}),O0=pe({Bytes:{retry_after_s:_},Length:{bytes_max:_},Circles:{most:_},Registrations:{retry_after_s:_}}),
M0=pe({Busy:{retry_after_ms:_},Unavailable:{},UnknownGroup:{},NotRegistered:{},HandleTaken:{},NotAllowed:{},BadRequest:{value:ge},Stopped:{},Full:{},Blocked:{value:A0},OverQuota:{value:O0},BadToken:{}}),
ti=M({server:L,nonce:Qe}),T0=pe({Waiting:{},Idle:{},UpstreamDown:{},Check:{value:ti},CutOff:{}}),ri=M({salt:Qe,bytes:ot}),vr=ae(ar),Mu=pe({Chain:{value:Wt},Verdicts:{value:vr},Snapshot:{statement:vr,streams:R(
k0,un)},Listing:{statement:vr,header:br,roots:fn,through:S,rows:E0},Tail:{statement:vr,steps:R(S0,16384),warrants:R(ln)},Renew:{},Done:{},Problem:{value:M0},Status:{value:T0},Offers:{},Attested:{value:ae(
ti)},Parcel:{value:ri},Vouch:cn,Branches:cn,Vault:{value:Xc},Lag:{value:P(_)}}),R0=M({header:br,peaks:R(S),start:N,before:R(S),ids:R(S,4096),closing:R(S)}),jr=pe({Fork:{group:S,records:R(mt),first:vr,
second:vr},BeyondSeal:{group:S,records:R(mt),statement:vr,seal:ht},Branches:{group:S,records:R(mt),first:mt,second:mt},OtherPast:{group:S,records:R(mt),first:vr,second:vr,past:R0}});var ni=M({user:L,home:L,group:S,known:_,tenure:_,last:P(S),hints:R(ze),certificate:P(Ct)}),si=M({user:L,home:L,handle:ge,certificate:P(Ct)}),ii=M({group:S,tenure:_,record:P(S),nonce:Qe,entries:R(ht),home:P(
ze),sealed:P(M({from:L,parcel:ri}))}),_0=pe({From:{start:N,count:_},Before:{end:N,count:_},MessagesFrom:{start:N,end:N,count:_},MessagesBefore:{start:N,end:N,count:_}}),tf=M({stream:S,known:P(N),window:_0}),
L0=yt("Full","Messages","Heads"),I0=yt("Roster","Bans","Invites"),B0=pe({Open:{joins:R(ht),wants:R(tf),tail:P(L0),home:P(ze)},Read:{value:tf},List:{stream:S,map:I0,from:S,rows:_},HandOff:{order:ae(jn),
target:ze,attempt:P(N)},Heads:{},Offers:{after:S},Homes:{},Seal:{stream:S,tenure:_},Own:{stream:S,from:N},Members:{want:tf,users:R(L)}}),ai=M({group:S,tenure:_,record:P(S),user:L,via:P(L),nonce:Qe,expires:_,
operation:B0,certificate:P(Ct)}),C0=pe({Submit:{value:ii},Ask:{ask:ae(ai),secret:Qe}}),oi=M({server:L,group:S,chain:Wt}),H0=M({heads:R(Dr),homes:R(ze),statements:R(ae(ar))}),rf=M({server:L,group:S,records:R(
mt),attempt:N,terms:P(H0)}),nf=M({server:L,group:S,tenure:_,parcel:P(ri)}),Tu=M({certificate:Ct,signature:qe}),Ru=pe({Chain:{group:S,known:_,last:P(S)},Lookup:{value:ae(ni)},Submit:{value:ii},Ask:{value:ae(
ai)},Register:{value:ae(si)},Found:{value:ae(Fn)},Witness:{group:S,chain:Wt,statement:P(ae(ar))},ViaHome:{lookup:ae(ni),request:C0,time_left_ms:_,chain:P(Wt)},Attest:{value:Qe},Reached:{value:ae(ti)},
Endorse:{value:ae(oi)},Mandate:{value:ae(rf)},Deliver:{value:ae(nf)},Tell:cn,Vouch:cn,Declare:cn,Reopen:{chain:Wt,order:ae(_s),cosignature:P(Tu)},Amend:{value:ae(Pr)},Certify:{group:S,tenure:_,user:L,
certificate:Ct},Deposit:{value:ae(Go)},Recall:{value:ae(Xo)},Unregister:{value:ae(Yo)},Appoint:{amendment:ae(Pr),hint:ze},Lag:{word:ae(oi),cosignature:P(Tu)},RegisterWithToken:{registration:ae(si),token:ge}});var ci=1,fi=16,_u=M({witness:L,time:_,root:S}),N0=M({witness:L,time:_,record:S,path:R(S,14),signature:qe}),Lu=M({witnesses:R(L,fi),held:P(we(_,N))}),Iu=M({vouches:R(N0,fi),chain:P(Wt)});var $n=globalThis.process?.getBuiltinModule?.("node:crypto");var Is=new As;function ee(r,e){return t=>(Is.clear(),Is.number(1,r),e.write(Is,t),$n?.hash?.("sha256",Is.finish())??We(Uo(Is.finish())))}var Bs=we(S,S),E={entry:ee(1,Do(M({group:S,stream:S}),Yc)),signedEntry:ee(
2,we(S,qe)),salt:ee(3,Qe),author:ee(4,Bs),commit:ee(5,br),treeNode:ee(6,Bs),treeRoot:ee(7,Bs),mapPath:ee(8,L),mapLeaf:r=>ee(9,we(L,r)),mapBranch:ee(10,Bs),settings:ee(11,Wo),state:ee(12,fn),circle:ee(
13,S),admission:ee(14,M({group:S,stream:S,user:L})),record:ee(15,mt),charter:ee(16,Fn),founding:ee(17,we(ae(Fn),L)),order:ee(18,jn),succession:ee(19,zo),release:ee(20,ae(zo)),ownerChange:ee(21,qn),card:ee(
22,Vo),statement:U0,flatStatement:ee(23,ar),ask:ee(24,ai),submit:ee(25,ii),parcelKey:ee(31,M({use:ge,shared:S,receiver:L,salt:Qe})),lookup:ee(26,ni),registration:ee(27,si),link:ee(28,ot),witness:ee(30,
ae(qn)),nonce:ee(32,Qe),pages:ee(33,R(P(M({start:N,count:N,withheld:R(we(N,N)),skipped:R(we(N,N))})))),endorsement:ee(35,oi),mandate:ee(36,rf),delivery:ee(37,nf),head:ee(80,Dr),heads:ee(81,M({group:S,
tenure:_,time:_,request:P(S),root:S,verdicts:R(Qc)})),text:ee(82,we(Qe,ge)),appointment:ee(90,we(L,L)),certificate:ee(91,M({user:L,number:_,key:L})),recoverySeed:ee(92,Qe),signingSeed:ee(93,we(Qe,_)),
sealingKey:ee(94,S),deposit:ee(95,Go),recall:ee(96,Xo),unregistration:ee(97,Yo),vouch:ee(50,_u),vouchLeaf:ee(51,S),vouchNode:ee(52,Bs),lossOrder:ee(60,_s),loss:ee(61,zc),amendment:ee(62,Pr),consent:ee(
63,ae(Pr)),entrustment:ee(65,jn),amendmentWitness:ee(64,we(ae(Pr),P(qe)))};function sf(r){let e=[r.map(E.head)];for(let t=e[0]??[];t.length>1;e.push(t))t=t.flatMap((n,s,o)=>s%2?[]:[E.treeNode([n,o[s+1]??
Te])]);return e}function U0(r){let{heads:e,verdicts:t}=r,[n,s]=[e[0],t.at(-1)];if(e.length>1)return E.heads({...r,root:sf(e).at(-1)?.[0]??Te});if(!n||s?.kind!=="Among")return E.flatStatement(r);let o=(i,a,c)=>E.
treeNode(s.index>>>c&1?[a,i]:[i,a]);return E.heads({...r,root:s.siblings.reduce(o,E.head(n)),verdicts:t.slice(0,-1)})}function li(r){return r instanceof Uint8Array||ArrayBuffer.isView(r)&&r.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in r&&r.BYTES_PER_ELEMENT===1}var ui=r=>r?`"${r}" `:"";function of(r,e=""){if(typeof r!=
"boolean")throw new TypeError(ui(e)+"expected boolean, got type="+typeof r);return r}function hi(r,e=""){if(typeof r!="number")throw new TypeError(ui(e)+"expected number, got "+typeof r);if(!Number.isSafeInteger(
r)||r<0)throw new RangeError(ui(e)+"expected integer >= 0, got "+r);return r}function dt(r,e,t=""){if(li(r)&&(e===void 0||r.length===e))return r;e!==void 0&&hi(e,"length");let n=li(r),s=e!==void 0?` o\
f length ${e}`:"",o=n?`length=${r.length}`:`type=${typeof r}`,i=ui(t)+"expected Uint8Array"+s+", got "+o;throw n?new RangeError(i):new TypeError(i)}function Cs(r){return new Uint32Array(r.buffer,r.byteOffset,Math.floor(r.byteLength/4))}function Hs(...r){for(let e=0;e<r.length;e++)r[e].fill(0)}var cr=new Uint8Array(new Uint32Array([287454020]).buffer)[0]===68;function it(r){return r<<24&4278190080|r<<8&16711680|r>>>8&65280|r>>>24&255}function P0(r){for(let e=0;e<r.length;e++)r[e]=it(r[e]);return r}var Ns=cr?r=>r:P0;function qr(r,e){return!r.byteLength||!e.byteLength?!1:r.buffer===e.buffer&&r.byteOffset<e.byteOffset+e.byteLength&&e.byteOffset<r.byteOffset+r.byteLength}function di(r,e){if(r=dt(r),e=dt(e),r.length!==e.length)return!1;let t=0;for(let n=0;n<r.length;n++)t|=r[n]^e[n];return t===0}function Us(r,e,t=0){for(let n=t;n<r.length;n++)if(li(r[n]))throw new TypeError(e?"AAD expected as a single argument":"AAD not supported")}function D0(r){if(!r)return!0;let e=new Error("cannot encrypt\
() twice with same key + nonce");throw Object.defineProperty(e,"code",{value:"ERR_CIPHER_ENCRYPT_TWICE"}),e}var pi=(r,e)=>{function t(n,...s){if(dt(n,void 0,"key"),r.nonceLength!==void 0){let u=s[0];dt(
u,r.varSizeNonce?void 0:r.nonceLength,"nonce"),s[0]=ff(u)}let o=r.tagLength,i=r.nonceLength!==void 0?1:0;r.withAAD||Us(s,!1,i),r.withAAD&&s[i]!==void 0&&dt(s[i],void 0,"AAD");let a=e(n,...s),c=(u,h)=>{
if(h!==void 0){if(u!==2)throw new TypeError("cipher output not supported");dt(h,void 0,"output")}},f=!1;return{encrypt(u,h){return f=D0(f),dt(u,void 0,"data"),c(a.encrypt.length,h),a.encrypt(u,h)},decrypt(u,h){
if(dt(u,void 0,"data"),o&&u.length<o)throw new Error('"ciphertext" expected length >= tagLength='+o);return c(a.decrypt.length,h),a.decrypt(u,h)}}}return Object.assign(t,r),t};function af(r,e,t=!0){if(hi(
r,"expectedLength"),of(t,"onlyAligned"),e===void 0)return new Uint8Array(r);if(dt(e,r,"output"),t&&!cf(e))throw new Error("invalid output, must be aligned");return e}function cf(r){return r.byteOffset%4===0}function ff(r){dt(r);let e=new Uint8Array(r.length);return e.set(r),e}var mi=16,F0=512,j0=(()=>{let r=new Int32Array(256);for(let e=0;e<256;e++){let t=0;for(let n=0;n<8;n++)e&1<<n&&(t^=3774873600>>>7-n);r[e]=t}return r})(),fe=new Int32Array(1024),le=new Int32Array(1024),
ue=new Int32Array(1024),he=new Int32Array(1024),de=new Int32Array(4),Lt=new Uint8Array(mi),$r=(r,e)=>r[e]<<24|r[e+1]<<16|r[e+2]<<8|r[e+3],Kr=(r,e)=>r[e+3]<<24|r[e+2]<<16|r[e+1]<<8|r[e];function q0(r,e,t,n,s,o,i,a,c,f){let l=1<<o;for(let u=0;u<s;u++){let h=u*l;r[h]=0,e[h]=0,t[h]=0,n[h]=0;for(let d=l>>>1;d>=1;d>>>=1){let m=h+d;r[m]=i,e[m]=a,t[m]=c,n[m]=f;let g=-(f&1);f=f>>>1|c<<31,c=c>>>
1|a<<31,a=a>>>1|i<<31,i=i>>>1^3774873600&g}for(let d=2;d<l;d<<=1){let m=h+d,g=r[m],p=e[m],x=t[m],y=n[m];for(let b=1;b<d;b++){let k=h+b,T=m+b;r[T]=g^r[k],e[T]=p^e[k],t[T]=x^t[k],n[T]=y^n[k]}}}}function Ps(r,e,t,n,s,o,i,a,c){
let f=0,l=0,u=0,h=0;for(let d=3;d>=0;d--){let m=d===3?c:d===2?a:d===1?i:o;if(s){if(d<3){let b=h;h=u,u=l,l=f^b<<31^b<<30^b<<25,f=b^b>>>1^b>>>2^b>>>7}let g=m>>>24,p=(m>>>16&255)+256,x=(m>>>8&255)+512,y=(m&
255)+768;f^=r[g]^r[p]^r[x]^r[y],l^=e[g]^e[p]^e[x]^e[y],u^=t[g]^t[p]^t[x]^t[y],h^=n[g]^n[p]^n[x]^n[y]}else for(let g=0;g<4;g++){let p=j0[h&255];h=h>>>8|u<<24,u=u>>>8|l<<24,l=l>>>8|f<<24,f=f>>>8^p;let x=m>>>
4&15,y=(m&15)+16;f^=r[x]^r[y],l^=e[x]^e[y],u^=t[x]^t[y],h^=n[x]^n[y],m>>>=8}}de[0]=f,de[1]=l,de[2]=u,de[3]=h}function Bu(r,e,t){let n=de[0],s=de[1],o=de[2],i=de[3];if(t)for(let a=0;a<e;a+=16){let c=i>>>
24^r[a+3],f=((i>>>16^r[a+2])&255)+256,l=((i>>>8^r[a+1])&255)+512,u=((i^r[a])&255)+768,h=fe[c]^fe[f]^fe[l]^fe[u],d=le[c]^le[f]^le[l]^le[u],m=ue[c]^ue[f]^ue[l]^ue[u],g=he[c]^he[f]^he[l]^he[u],p=g;g=m,m=
d,d=h^p<<31^p<<30^p<<25,h=p^p>>>1^p>>>2^p>>>7,c=o>>>24^r[a+7],f=((o>>>16^r[a+6])&255)+256,l=((o>>>8^r[a+5])&255)+512,u=((o^r[a+4])&255)+768,h^=fe[c]^fe[f]^fe[l]^fe[u],d^=le[c]^le[f]^le[l]^le[u],m^=ue[c]^
ue[f]^ue[l]^ue[u],g^=he[c]^he[f]^he[l]^he[u],p=g,g=m,m=d,d=h^p<<31^p<<30^p<<25,h=p^p>>>1^p>>>2^p>>>7,c=s>>>24^r[a+11],f=((s>>>16^r[a+10])&255)+256,l=((s>>>8^r[a+9])&255)+512,u=((s^r[a+8])&255)+768,h^=
fe[c]^fe[f]^fe[l]^fe[u],d^=le[c]^le[f]^le[l]^le[u],m^=ue[c]^ue[f]^ue[l]^ue[u],g^=he[c]^he[f]^he[l]^he[u],p=g,g=m,m=d,d=h^p<<31^p<<30^p<<25,h=p^p>>>1^p>>>2^p>>>7,c=n>>>24^r[a+15],f=((n>>>16^r[a+14])&255)+
256,l=((n>>>8^r[a+13])&255)+512,u=((n^r[a+12])&255)+768,n=h^fe[c]^fe[f]^fe[l]^fe[u],s=d^le[c]^le[f]^le[l]^le[u],o=m^ue[c]^ue[f]^ue[l]^ue[u],i=g^he[c]^he[f]^he[l]^he[u]}else for(let a=0;a<e;a+=16){let c=i>>>
24^r[a+12],f=((i>>>16^r[a+13])&255)+256,l=((i>>>8^r[a+14])&255)+512,u=((i^r[a+15])&255)+768,h=fe[c]^fe[f]^fe[l]^fe[u],d=le[c]^le[f]^le[l]^le[u],m=ue[c]^ue[f]^ue[l]^ue[u],g=he[c]^he[f]^he[l]^he[u],p=g;
g=m,m=d,d=h^p<<31^p<<30^p<<25,h=p^p>>>1^p>>>2^p>>>7,c=o>>>24^r[a+8],f=((o>>>16^r[a+9])&255)+256,l=((o>>>8^r[a+10])&255)+512,u=((o^r[a+11])&255)+768,h^=fe[c]^fe[f]^fe[l]^fe[u],d^=le[c]^le[f]^le[l]^le[u],
m^=ue[c]^ue[f]^ue[l]^ue[u],g^=he[c]^he[f]^he[l]^he[u],p=g,g=m,m=d,d=h^p<<31^p<<30^p<<25,h=p^p>>>1^p>>>2^p>>>7,c=s>>>24^r[a+4],f=((s>>>16^r[a+5])&255)+256,l=((s>>>8^r[a+6])&255)+512,u=((s^r[a+7])&255)+
768,h^=fe[c]^fe[f]^fe[l]^fe[u],d^=le[c]^le[f]^le[l]^le[u],m^=ue[c]^ue[f]^ue[l]^ue[u],g^=he[c]^he[f]^he[l]^he[u],p=g,g=m,m=d,d=h^p<<31^p<<30^p<<25,h=p^p>>>1^p>>>2^p>>>7,c=n>>>24^r[a],f=((n>>>16^r[a+1])&
255)+256,l=((n>>>8^r[a+2])&255)+512,u=((n^r[a+3])&255)+768,n=h^fe[c]^fe[f]^fe[l]^fe[u],s=d^le[c]^le[f]^le[l]^le[u],o=m^ue[c]^ue[f]^ue[l]^ue[u],i=g^he[c]^he[f]^he[l]^he[u]}de[0]=n,de[1]=s,de[2]=o,de[3]=
i}function Cu(r,e,t,n,s){de[0]=0,de[1]=0,de[2]=0,de[3]=0;let o=s>F0;return q0(fe,le,ue,he,o?4:2,o?8:4,r,e,t,n),o?1024:32}function lf(r,e,t){let n=e.length,s=n-n%mi;if(s>0)if(r===1024)Bu(e,s,t);else for(let o=0;o<s;o+=mi)t?Ps(fe,le,ue,he,!1,de[0]^Kr(e,o+12),de[1]^Kr(e,o+8),de[2]^Kr(e,o+4),de[3]^Kr(e,o)):Ps(fe,le,ue,he,!1,
de[0]^$r(e,o),de[1]^$r(e,o+4),de[2]^$r(e,o+8),de[3]^$r(e,o+12));if(s<n){Lt.fill(0),Lt.set(e.subarray(s));try{r===1024?Bu(Lt,mi,t):t?Ps(fe,le,ue,he,!1,de[0]^Kr(Lt,12),de[1]^Kr(Lt,8),de[2]^Kr(Lt,4),de[3]^
Kr(Lt,0)):Ps(fe,le,ue,he,!1,de[0]^$r(Lt,0),de[1]^$r(Lt,4),de[2]^$r(Lt,8),de[3]^$r(Lt,12))}finally{Lt.fill(0)}}}function uf(r,e,t,n,s){Ps(fe,le,ue,he,r===1024,de[0]^e,de[1]^t,de[2]^n,de[3]^s)}function Hu(){
return de}function Nu(r){de.fill(0),Lt.fill(0),fe.fill(0,0,r),le.fill(0,0,r),ue.fill(0,0,r),he.fill(0,0,r)}var hf=16;var W0=283;function $u(r){if(![16,24,32].includes(r.length))throw new Error('"aes key" expected Uint8Array of length 16/24/32, got length='+r.length)}function df(r){return r<<1^W0&-(r>>7)}function Uu(r,e){
let t=0;for(;e>0;e>>=1)t^=r&-(e&1),r=df(r);return t}var me=(()=>{let r=new Uint8Array(256);for(let t=0,n=1;t<256;t++,n^=df(n))r[t]=n;let e=new Uint8Array(256);e[0]=99;for(let t=0;t<255;t++){let n=r[255-t];n|=n<<8,e[r[t]]=(n^n>>4^n>>5^n>>6^n>>7^99)&255}
return Hs(r),e})();var z0=r=>r<<24|r>>>8,V0=r=>r<<8|r>>>24,wi=r=>{let e=new Int32Array(256);for(let t=0;t<256;t++){let n=me[t],s=Uu(n,3)<<24|n<<16|n<<8|Uu(n,2);for(let o=0;o<r;o++)s=V0(s);e[t]=s}return e},F=wi(0),q=wi(1),
$=wi(2),j=wi(3);var G0=(()=>{let r=new Uint8Array(16);for(let e=0,t=1;e<16;e++,t=df(t))r[e]=t;return r})(),I=new Int32Array(60),re=new Int32Array(4),Ds=new Int32Array(1024),Kn=new Uint8Array(hf),Wn=new Uint8Array(hf),
kr=(r,e)=>r[e]|r[e+1]<<8|r[e+2]<<16|r[e+3]<<24,xt=(r,e,t)=>{r[e]=t,r[e+1]=t>>>8,r[e+2]=t>>>16,r[e+3]=t>>>24},Pu=r=>me[r&255]|me[r>>>8&255]<<8|me[r>>>16&255]<<16|me[r>>>24]<<24;function Du(r,e){dt(r,void 0,
"aes key"),$u(r);let t=r.length,n=t>>>2,s=t+28;for(let o=0,i=0;o<n;o++,i+=4)e[o]=kr(r,i);for(let o=n;o<s;o++){let i=e[o-1];o%n===0?i=Pu(z0(i))^G0[o/n-1]:n>6&&(o&7)===4&&(i=Pu(i)),e[o]=e[o-n]^i}return s}function zn(r,e,t,n,s){let o=s-4;r^=I[0],e^=I[1],t^=I[2],n^=I[3];let i=0,a=0,c=0,f=0;for(let l=4;l<o-4;l+=8)i=F[r&255]^q[e>>>8&255]^$[t>>>16&255]^j[n>>>24]^I[l],a=F[e&255]^q[t>>>8&255]^$[n>>>16&255]^j[r>>>
24]^I[l+1],c=F[t&255]^q[n>>>8&255]^$[r>>>16&255]^j[e>>>24]^I[l+2],f=F[n&255]^q[r>>>8&255]^$[e>>>16&255]^j[t>>>24]^I[l+3],r=F[i&255]^q[a>>>8&255]^$[c>>>16&255]^j[f>>>24]^I[l+4],e=F[a&255]^q[c>>>8&255]^
$[f>>>16&255]^j[i>>>24]^I[l+5],t=F[c&255]^q[f>>>8&255]^$[i>>>16&255]^j[a>>>24]^I[l+6],n=F[f&255]^q[i>>>8&255]^$[a>>>16&255]^j[c>>>24]^I[l+7];i=F[r&255]^q[e>>>8&255]^$[t>>>16&255]^j[n>>>24]^I[o-4],a=F[e&
255]^q[t>>>8&255]^$[n>>>16&255]^j[r>>>24]^I[o-3],c=F[t&255]^q[n>>>8&255]^$[r>>>16&255]^j[e>>>24]^I[o-2],f=F[n&255]^q[r>>>8&255]^$[e>>>16&255]^j[t>>>24]^I[o-1],re[0]=(me[i&255]|me[a>>>8&255]<<8|me[c>>>
16&255]<<16|me[f>>>24]<<24)^I[o],re[1]=(me[a&255]|me[c>>>8&255]<<8|me[f>>>16&255]<<16|me[i>>>24]<<24)^I[o+1],re[2]=(me[c&255]|me[f>>>8&255]<<8|me[i>>>16&255]<<16|me[a>>>24]<<24)^I[o+2],re[3]=(me[f&255]|
me[i>>>8&255]<<8|me[a>>>16&255]<<16|me[c>>>24]<<24)^I[o+3]}function X0(r,e,t,n,s,o,i,a,c,f,l,u,h){let d=I[h],m=I[h+1],g=I[h+2],p=I[h+3],x=I[h+4],y=I[h+5],b=I[h+6],k=I[h+7],T=I[h+8],v=I[h+9],D=I[h+10],U=I[h+11],X=I[h+12],W=I[h+13],z=I[h+14],Y=I[h+15],Z=I[h+16],
K=I[h+17],V=I[h+18],O=I[h+19],B=I[h+20],H=I[h+21],G=I[h+22],Q=I[h+23],ie=I[h+24],se=I[h+25],Ee=I[h+26],He=I[h+27],Ye=I[h+28],Ne=I[h+29],Ke=I[h+30],st=I[h+31],Je=I[12],Rt=I[13],yr=I[14],Cr=I[15],on=I[16],
In=I[17],Bn=I[18],Cn=I[19],Hn=I[20],Nn=I[21],Un=I[22],Sc=I[23],Ac=I[24],To=I[25],Ro=I[26],_o=I[27];for(;l<u;l+=4,o++){let an=r^(a?F[o^i]:j[o^i]),ve=e^F[an&255],ke=t^j[an>>>24],Re=n^$[an>>>16&255],_e=s^
q[an>>>8&255],Se=0,Ae=0,Oe=0,Me=0;h>12&&(Se=F[ve&255]^q[ke>>>8&255]^$[Re>>>16&255]^j[_e>>>24]^Je,Ae=F[ke&255]^q[Re>>>8&255]^$[_e>>>16&255]^j[ve>>>24]^Rt,Oe=F[Re&255]^q[_e>>>8&255]^$[ve>>>16&255]^j[ke>>>
24]^yr,Me=F[_e&255]^q[ve>>>8&255]^$[ke>>>16&255]^j[Re>>>24]^Cr,ve=F[Se&255]^q[Ae>>>8&255]^$[Oe>>>16&255]^j[Me>>>24]^on,ke=F[Ae&255]^q[Oe>>>8&255]^$[Me>>>16&255]^j[Se>>>24]^In,Re=F[Oe&255]^q[Me>>>8&255]^
$[Se>>>16&255]^j[Ae>>>24]^Bn,_e=F[Me&255]^q[Se>>>8&255]^$[Ae>>>16&255]^j[Oe>>>24]^Cn,h>20&&(Se=F[ve&255]^q[ke>>>8&255]^$[Re>>>16&255]^j[_e>>>24]^Hn,Ae=F[ke&255]^q[Re>>>8&255]^$[_e>>>16&255]^j[ve>>>24]^
Nn,Oe=F[Re&255]^q[_e>>>8&255]^$[ve>>>16&255]^j[ke>>>24]^Un,Me=F[_e&255]^q[ve>>>8&255]^$[ke>>>16&255]^j[Re>>>24]^Sc,ve=F[Se&255]^q[Ae>>>8&255]^$[Oe>>>16&255]^j[Me>>>24]^Ac,ke=F[Ae&255]^q[Oe>>>8&255]^$[Me>>>
16&255]^j[Se>>>24]^To,Re=F[Oe&255]^q[Me>>>8&255]^$[Se>>>16&255]^j[Ae>>>24]^Ro,_e=F[Me&255]^q[Se>>>8&255]^$[Ae>>>16&255]^j[Oe>>>24]^_o)),Se=F[ve&255]^q[ke>>>8&255]^$[Re>>>16&255]^j[_e>>>24]^d,Ae=F[ke&255]^
q[Re>>>8&255]^$[_e>>>16&255]^j[ve>>>24]^m,Oe=F[Re&255]^q[_e>>>8&255]^$[ve>>>16&255]^j[ke>>>24]^g,Me=F[_e&255]^q[ve>>>8&255]^$[ke>>>16&255]^j[Re>>>24]^p,ve=F[Se&255]^q[Ae>>>8&255]^$[Oe>>>16&255]^j[Me>>>
24]^x,ke=F[Ae&255]^q[Oe>>>8&255]^$[Me>>>16&255]^j[Se>>>24]^y,Re=F[Oe&255]^q[Me>>>8&255]^$[Se>>>16&255]^j[Ae>>>24]^b,_e=F[Me&255]^q[Se>>>8&255]^$[Ae>>>16&255]^j[Oe>>>24]^k,Se=F[ve&255]^q[ke>>>8&255]^$[Re>>>
16&255]^j[_e>>>24]^T,Ae=F[ke&255]^q[Re>>>8&255]^$[_e>>>16&255]^j[ve>>>24]^v,Oe=F[Re&255]^q[_e>>>8&255]^$[ve>>>16&255]^j[ke>>>24]^D,Me=F[_e&255]^q[ve>>>8&255]^$[ke>>>16&255]^j[Re>>>24]^U,ve=F[Se&255]^q[Ae>>>
8&255]^$[Oe>>>16&255]^j[Me>>>24]^X,ke=F[Ae&255]^q[Oe>>>8&255]^$[Me>>>16&255]^j[Se>>>24]^W,Re=F[Oe&255]^q[Me>>>8&255]^$[Se>>>16&255]^j[Ae>>>24]^z,_e=F[Me&255]^q[Se>>>8&255]^$[Ae>>>16&255]^j[Oe>>>24]^Y,
Se=F[ve&255]^q[ke>>>8&255]^$[Re>>>16&255]^j[_e>>>24]^Z,Ae=F[ke&255]^q[Re>>>8&255]^$[_e>>>16&255]^j[ve>>>24]^K,Oe=F[Re&255]^q[_e>>>8&255]^$[ve>>>16&255]^j[ke>>>24]^V,Me=F[_e&255]^q[ve>>>8&255]^$[ke>>>16&
255]^j[Re>>>24]^O,ve=F[Se&255]^q[Ae>>>8&255]^$[Oe>>>16&255]^j[Me>>>24]^B,ke=F[Ae&255]^q[Oe>>>8&255]^$[Me>>>16&255]^j[Se>>>24]^H,Re=F[Oe&255]^q[Me>>>8&255]^$[Se>>>16&255]^j[Ae>>>24]^G,_e=F[Me&255]^q[Se>>>
8&255]^$[Ae>>>16&255]^j[Oe>>>24]^Q,Se=F[ve&255]^q[ke>>>8&255]^$[Re>>>16&255]^j[_e>>>24]^ie,Ae=F[ke&255]^q[Re>>>8&255]^$[_e>>>16&255]^j[ve>>>24]^se,Oe=F[Re&255]^q[_e>>>8&255]^$[ve>>>16&255]^j[ke>>>24]^
Ee,Me=F[_e&255]^q[ve>>>8&255]^$[ke>>>16&255]^j[Re>>>24]^He,f[l]=c[l]^(me[Se&255]|me[Ae>>>8&255]<<8|me[Oe>>>16&255]<<16|me[Me>>>24]<<24)^Ye,f[l+1]=c[l+1]^(me[Ae&255]|me[Oe>>>8&255]<<8|me[Me>>>16&255]<<
16|me[Se>>>24]<<24)^Ne,f[l+2]=c[l+2]^(me[Oe&255]|me[Me>>>8&255]<<8|me[Se>>>16&255]<<16|me[Ae>>>24]<<24)^Ke,f[l+3]=c[l+3]^(me[Me&255]|me[Se>>>8&255]<<8|me[Ae>>>16&255]<<16|me[Oe>>>24]<<24)^st}}function Fu(r,e,t,n,s,o,i,a,c,f){
let l=(e?n:it(i))>>>0;if(f<=8){for(let K=0;K<f;K+=4)if(e?n=l:i=it(l),zn(n,s,o,i,r),c[K]=a[K]^re[0],c[K+1]=a[K+1]^re[1],c[K+2]=a[K+2]^re[2],c[K+3]=a[K+3]^re[3],l=l+1>>>0,!t&&!e&&l===0){let V=it(o)+1>>>
0;if(o=it(V),V===0){let O=it(s)+1>>>0;s=it(O),O===0&&(n=it(it(n)+1>>>0))}}e?n=l:i=it(l),re[0]=n,re[1]=s,re[2]=o,re[3]=i;return}let u=I[0],h=I[1],d=I[2],m=I[3],g=I[4],p=I[5],x=I[6],y=I[7],b=I[8],k=I[9],
T=I[10],v=I[11],D=r-32,U=e?u&255:m>>>24,X,W,z,Y;if(e){let K=s^h,V=o^d,O=i^m;X=q[K>>>8&255]^$[V>>>16&255]^j[O>>>24]^g,W=F[K&255]^q[V>>>8&255]^$[O>>>16&255]^p,z=F[V&255]^q[O>>>8&255]^j[K>>>24]^x,Y=F[O&255]^
$[K>>>16&255]^j[V>>>24]^y}else{let K=n^u,V=s^h,O=o^d;X=F[K&255]^q[V>>>8&255]^$[O>>>16&255]^g,W=F[V&255]^q[O>>>8&255]^j[K>>>24]^p,z=F[O&255]^$[K>>>16&255]^j[V>>>24]^x,Y=q[K>>>8&255]^$[V>>>16&255]^j[O>>>
24]^y}let Z=0;for(;Z<f;){let K=l&255,V=256-K<<2,O=Z+V<f?Z+V:f,B,H,G;if(e){let Ne=l^u;B=W^j[Ne>>>24],H=z^$[Ne>>>16&255],G=Y^q[Ne>>>8&255]}else{let Ne=it(l)^m;B=W^$[Ne>>>16&255],H=z^q[Ne>>>8&255],G=Y^F[Ne&
255]}let Q=q[B>>>8&255]^$[H>>>16&255]^j[G>>>24]^b,ie=F[B&255]^q[H>>>8&255]^$[G>>>16&255]^k,se=F[H&255]^q[G>>>8&255]^j[B>>>24]^T,Ee=F[G&255]^$[B>>>16&255]^j[H>>>24]^v;X0(X,Q,ie,se,Ee,K,U,e,a,c,Z,O,D);let He=O-
Z>>>2,Ye=l+He>>>0;if(!t&&!e&&Ye<l){let Ne=it(o)+1>>>0;if(o=it(Ne),Ne===0){let Rt=it(s)+1>>>0;s=it(Rt),Rt===0&&(n=it(it(n)+1>>>0))}let Ke=n^u,st=s^h,Je=o^d;X=F[Ke&255]^q[st>>>8&255]^$[Je>>>16&255]^g,W=
F[st&255]^q[Je>>>8&255]^j[Ke>>>24]^p,z=F[Je&255]^$[Ke>>>16&255]^j[st>>>24]^x,Y=q[Ke>>>8&255]^$[st>>>16&255]^j[Je>>>24]^y}l=Ye,Z=O}e?n=l:i=it(l),re[0]=n,re[1]=s,re[2]=o,re[3]=i}var ju=1073741824;function qu(r,e,t,n,s,o,i,a,c){
let f=a.length,l=f-f%hf;if(l>0)if(cr&&((a.byteOffset|c.byteOffset)&3)===0){let u=0;for(;u<l;){let h=l-u>ju?ju:l-u,d=h>>>2,m=new Int32Array(a.buffer,a.byteOffset+u,d),g=new Int32Array(c.buffer,c.byteOffset+
u,d);Fu(r,e,t,n,s,o,i,m,g,d),n=re[0],s=re[1],o=re[2],i=re[3],u+=h}}else try{let u=0;for(;u<l;){let h=l-u>4096?4096:l-u,d=h>>>2;for(let m=0,g=u;m<d;m++,g+=4)Ds[m]=kr(a,g);Fu(r,e,t,n,s,o,i,Ds,Ds,d),n=re[0],
s=re[1],o=re[2],i=re[3];for(let m=0,g=u;m<d;m++,g+=4)xt(c,g,Ds[m]);u+=h}}finally{Ds.fill(0)}if(l<f){zn(n,s,o,i,r);try{xt(Kn,0,re[0]),xt(Kn,4,re[1]),xt(Kn,8,re[2]),xt(Kn,12,re[3]);for(let u=l,h=0;u<f;u++,
h++)c[u]=a[u]^Kn[h]}finally{Kn.fill(0)}}re[0]=n,re[1]=s,re[2]=o,re[3]=i}function Y0(r,e,t,n){let s=e*8,o=t*8,i=Math.floor(s/4294967296)|0,a=s|0,c=Math.floor(o/4294967296)|0,f=o|0;n?uf(r,c,f,i,a):uf(r,i,a,c,f)}var gi=(r,e,t)=>n=>{if(!Number.isSafeInteger(n)||e>n||n>t){let s="["+e+".."+t+"]";throw new Error(""+r+": expected value in range "+s+", got "+n)}},Ku=pi({blockSize:16,nonceLength:12,tagLength:16,withAAD:!0,
varSizeNonce:!0},function(e,t,n,...s){Us(s,!0);let o=16,i=gi("AAD",0,2**36),a=gi("plaintext",0,2**36),c=gi("nonce",12,12),f=gi("ciphertext",16,2**36+16);dt(e,void 0,"aes key"),$u(e),c(t.length),n!==void 0&&
i(n.length);let l=kr(t,0),u=kr(t,4),h=kr(t,8);function d(){let g=Du(e,I),p=new Uint8Array(e.length);try{zn(0,l,u,h,g);let x=re[0],y=re[1];zn(1,l,u,h,g);let b=re[0],k=re[1],T=-(x&1),v=x>>>1|y<<31,D=y>>>
1|b<<31,U=b>>>1|k<<31,X=k>>>1^3774873600&T;for(let W=0,z=2;W<p.length;W+=8,z++)zn(z,l,u,h,g),xt(p,W,re[0]),xt(p,W+4,re[1]);return Du(p,I),{tw:g,h0:X,h1:U,h2:D,h3:v}}finally{p.fill(0)}}function m(g,p,x,y,b,k){
let T=n?n.length:0,v=Cu(p,x,y,b,k.length+T);try{n&&T&&lf(v,n,!0),k.length&&lf(v,k,!0),Y0(v,T,k.length,!0);let D=Hu();zn(D[3]^l,D[2]^u,D[1]^h,D[0]&2147483647,g)}finally{Nu(v)}}return{encrypt(g){a(g.length);
let p=g.length;try{let{tw:x,h0:y,h1:b,h2:k,h3:T}=d(),v=new Uint8Array(p+o);m(x,y,b,k,T,g);let D=re[0],U=re[1],X=re[2],W=re[3];return xt(v,p,D),xt(v,p+4,U),xt(v,p+8,X),xt(v,p+12,W),qu(x,!0,!0,D,U,X,W|2147483648,
g,v.subarray(0,p)),v}finally{I.fill(0),re.fill(0)}},decrypt(g){f(g.length);let p=g.subarray(0,-o),x=g.subarray(-o);try{let{tw:y,h0:b,h1:k,h2:T,h3:v}=d(),D=new Uint8Array(p.length);if(qu(y,!0,!0,kr(x,0),
kr(x,4),kr(x,8),kr(x,12)|2147483648,p,D),m(y,b,k,T,v,D),xt(Wn,0,re[0]),xt(Wn,4,re[1]),xt(Wn,8,re[2]),xt(Wn,12,re[3]),!di(x,Wn))throw Hs(D),new Error("invalid polyval tag");return D}finally{I.fill(0),re.
fill(0),Wn.fill(0)}}}});function xi(r,e,t=()=>{}){if(!Array.isArray(r))throw new TypeError(`"${e}" expected array, got type=${typeof r}`);for(let n=0;n<r.length;n++)t(r[n],`${e}[${n}]`);return r}var et=(r,e,t)=>It(r,e,t),Vn=xr;function Wr(r,e="object"){if(r===null||typeof r!="object"||Array.isArray(r)||ArrayBuffer.isView(r)||Object.prototype.toString.call(r)!=="[object Object]")throw new TypeError(e==="object"?"expected val\
id options object":`"${e}" expected object, got type=${typeof r}`);return r}var Wu=(r,e)=>Object.prototype.hasOwnProperty.call(r,e);function Ie(r,e){let t=r;if(Wu(t,e))return r[e];if(e in t){for(let n=Object.
getPrototypeOf(t);n!==null;n=Object.getPrototypeOf(n))if(Wu(n,e)){if(n===Object.prototype)return;throw new TypeError(`param "${String(e)}" is invalid: expected own property`)}}}function hn(r,e){if(typeof r!=
"function")throw new TypeError(`"${e}" is invalid: expected function, got ${typeof r}`);return r}var Vu=We,pf=(...r)=>_t(...r),Gu=r=>De(r),Fs=Lo,js=r=>Pn(r),yi=BigInt(0),zu=BigInt(1),Z0=r=>r?`"${r}" `:
"";function Ht(r,e=""){if(typeof r!="boolean")throw new TypeError(Z0(e)+"expected boolean, got type="+typeof r);return r}function J0(r){if(typeof r=="bigint"){if(!zr(r))throw new RangeError("positive \
bigint expected, got "+r)}else Vn(r);return r}function qs(r,e=""){if(typeof r!="number"){let t=e&&`"${e}" `;throw new TypeError(t+"expected number, got type="+typeof r)}if(!Number.isSafeInteger(r)){let t=e&&
`"${e}" `;throw new RangeError(t+"expected safe integer, got "+r)}}function Xu(r){if(typeof r!="string")throw new TypeError("hex string expected, got "+typeof r);return r===""?yi:BigInt("0x"+r)}function bi(r){return Xu(We(r))}function Er(r){return Xu(We(zt(It(r)).reverse()))}
function mf(r,e){if(xr(e),e===0)throw new Error("zero output length is invalid");r=J0(r);let t=e*2,n=r.toString(16);if(n.length>t)throw new RangeError("number is too large");return De(n.padStart(t,"0"))}
function vi(r,e){return mf(r,e).reverse()}function zt(r){return Uint8Array.from(et(r))}function zr(r){return typeof r=="bigint"&&yi<=r}function gf(r,e,t){return zr(r)&&zr(e)&&zr(t)&&e<=r&&r<t}function dn(r,e,t,n){if(!gf(e,t,n))throw new RangeError("expected valid "+r+": "+t+" <= n < "+n+
", got "+e)}function wf(r){if(r<yi)throw new Error("expected non-negative bigint, got "+r);return r===yi?0:r.toString(2).length}var Yu=r=>(Vn(r,"n"),(zu<<BigInt(r))-zu);function Nt(r,e={},t={},n="object"){Wr(r,n),Wr(e,"fields"),Wr(t,"optFields");function s(i,a,c){let f=n==="object"?`param "${String(i)}"`:`"${n}.${String(i)}"`,l;if(!c&&a==="function")l=r[i];else try{l=
Ie(r,i)}catch{throw new TypeError(`${f} is invalid: expected own property`)}if(c&&l===void 0)return;let u=typeof l;if(u!==a||l===null)throw new TypeError(`${f} is invalid: expected ${a}, got ${u}`)}let o=(i,a)=>Object.
entries(i).forEach(([c,f])=>s(c,f,a));o(e,!1),o(t,!0)}var ct=BigInt(0),$e=BigInt(1),pn=BigInt(2),Qu=BigInt(3),yf=BigInt(4),eh=BigInt(5),Q0=BigInt(7),th=BigInt(8),eg=BigInt(9),tg=BigInt(15),rh=BigInt(16),rg=BigInt("0x10000000000000000");function Ue(r,e){if(e<=
ct)throw new Error("mod: expected positive modulus, got "+e);let t=r%e;return t>=ct?t:e+t}function ng(r,e,t){if(t<=$e)throw new Error("pow: expected modulus > 1, got "+t);if(typeof e!="bigint")throw new TypeError(
"invalid exponent: expected bigint, got "+typeof e);if(e<ct)throw new Error("invalid exponent, negatives unsupported");if(e===ct)return $e;if(e===$e)return r;let n=r%t;if(n<ct&&(n+=t),e<rg){let a=$e;for(;e>
ct;)e&$e&&(a=a*n%t),n=n*n%t,e>>=$e;return a}let s=[];for(;e>ct;)s.push(Number(e&tg)),e>>=yf;let o=new Array(16);o[0]=$e,o[1]=n;for(let a=2;a<16;a++)o[a]=o[a-1]*n%t;let i=o[s[s.length-1]];for(let a=s.length-
2;a>=0;a--){i=i*i%t,i=i*i%t,i=i*i%t,i=i*i%t;let c=s[a];c!==0&&(i=i*o[c]%t)}return i}function Ut(r,e,t){if(t<=$e)throw new Error("pow2: expected modulus > 1, got "+t);if(e<ct)throw new Error("pow2: exp\
ected non-negative exponent, got "+e);let n=r;for(;e-- >ct;)n*=n,n%=t;return n}function Zu(r,e){if(r===ct)throw new Error("invert: expected non-zero number");if(e<=$e)throw new Error("invert: expected\
 modulus > 1, got "+e);let t=Ue(r,e),n=e,s=ct,o=$e;for(;t!==ct;){let a=n/t,c=n-t*a,f=s-o*a;n=t,t=c,s=o,o=f}if(n!==$e)throw new Error("invert: does not exist");return Ue(s,e)}function xf(r,e,t){let n=r;if(!n.eql(n.sqr(e),t))throw new Error("Cannot find square root")}function bf(r,e){if((r&$e)===ct)throw new Error(e+": expected odd modulus, got "+r)}function nh(r,e){let t=r,
n=(t.ORDER+$e)/yf,s=t.pow(e,n);return xf(t,s,e),s}function sg(r,e){let t=r,n=(t.ORDER-eh)/th,s=t.mul(e,pn),o=t.pow(s,n),i=t.mul(e,o),a=t.mul(t.mul(i,pn),o),c=t.mul(i,t.sub(a,t.ONE));return xf(t,c,e),c}
function og(r){let e=Si(r),t=sh(r),n=t(e,e.neg(e.ONE)),s=t(e,n),o=t(e,e.neg(n)),i=(r+Q0)/rh;return((a,c)=>{let f=a,l=f.pow(c,i),u=f.mul(l,n),h=f.mul(l,s),d=f.mul(l,o),m=f.eql(f.sqr(u),c),g=f.eql(f.sqr(
h),c);l=f.cmov(l,u,m),u=f.cmov(d,h,g);let p=f.eql(f.sqr(u),c),x=f.cmov(l,u,p);return xf(f,x,c),x})}function sh(r){if(r<Qu)throw new Error("sqrt is not defined for small field");bf(r,"tonelliShanks");let e=r-
$e,t=0;for(;e%pn===ct;)e/=pn,t++;let n=pn,s=Si(r);for(;$s(s,n)===1;)if(n++>1e3)throw new Error("Cannot find square root: probably non-prime P");if(t===1)return nh;let o=s.pow(n,e),i=(e+$e)/pn;return function(c,f){
let l=c;if(l.is0(f))return f;if($s(l,f)!==1)throw new Error("Cannot find square root");let u=t,h=l.mul(l.ONE,o),d=l.pow(f,e),m=l.pow(f,i);for(;!l.eql(d,l.ONE);){if(l.is0(d))throw new Error("Cannot fin\
d square root: probably non-prime P");let g=1,p=l.sqr(d);for(;!l.eql(p,l.ONE);)if(g++,p=l.sqr(p),g===u)throw new Error("Cannot find square root");let x=$e<<BigInt(u-g-1),y=l.pow(h,x);u=g,h=l.sqr(y),d=
l.mul(d,h),m=l.mul(m,y)}return m}}function ig(r){return bf(r,"Fp.sqrt"),r%yf===Qu?nh:r%th===eh?sg:r%rh===eg?og(r):sh(r)}var oh=(r,e)=>(Ue(r,e)&$e)===$e,ag=["create","isValid","is0","neg","inv","sqrt",
"sqr","eql","add","sub","mul","pow","div","addN","subN","mulN","sqrN"];function Gn(r){if(Wr(r,"field"),typeof r.ORDER!="bigint")throw new TypeError('param "ORDER" is invalid: expected bigint, got '+typeof r.
ORDER);qs(r.BYTES,"BYTES"),qs(r.BITS,"BITS");for(let e of ag)hn(r[e],"field."+e);if(r.BYTES<1||r.BITS<1)throw new Error("invalid field: expected BYTES/BITS > 0");if(r.ORDER<=$e)throw new Error("invali\
d field: expected ORDER > 1, got "+r.ORDER);return r}function Ei(r,e,t=!1){Gn(r),xi(e,"nums"),Ht(t,"passZero");let n=r,s=new Array(e.length).fill(t?n.ZERO:void 0),o=e.reduce((a,c,f)=>n.is0(c)?a:(s[f]=a,n.mul(a,c)),n.ONE),i=n.inv(o);return e.reduceRight(
(a,c,f)=>n.is0(c)?a:(s[f]=n.mul(a,s[f]),n.mul(a,c)),i),s}function $s(r,e){Gn(r);let t=r;bf(t.ORDER,"FpLegendre");let n=(t.ORDER-$e)/pn,s=t.pow(e,n),o=t.eql(s,t.ONE),i=t.eql(s,t.ZERO),a=t.eql(s,t.neg(t.ONE));if(!o&&!i&&!a)throw new Error("invalid Legendre sy\
mbol result");return o?1:i?0:-1}function cg(r,e){if(e!==void 0&&Vn(e),r<=ct)throw new Error("invalid n length: expected positive n, got "+r);if(e!==void 0&&e<1)throw new Error("invalid n length: expected positive bit length, got "+e);
let t=wf(r);if(e!==void 0&&e<t)throw new Error(`invalid n length: expected nBitLength (${e}) >= bitLen(n) (${t})`);let n=e!==void 0?e:t,s=Math.ceil(n/8);return{nBitLength:n,nByteLength:s}}var Ju=new WeakMap,
ki=class{ORDER;BITS;BYTES;isLE;ZERO=ct;ONE=$e;_lengths;_mod;constructor(e,t={}){if(e<=$e)throw new Error("invalid field: expected ORDER > 1, got "+e);let n;this.isLE=!1,Nt(t,{},{BITS:"number",sqrt:"fu\
nction",isLE:"boolean",allowedLengths:"object",modFromBytes:"boolean"});let s=Ie(t,"BITS"),o=Ie(t,"sqrt"),i=Ie(t,"isLE"),a=Ie(t,"allowedLengths"),c=Ie(t,"modFromBytes");typeof s=="number"&&(n=s),typeof o==
"function"&&Object.defineProperty(this,"sqrt",{value:o,enumerable:!0}),typeof i=="boolean"&&(this.isLE=i),a&&(this._lengths=Object.freeze(a.slice())),typeof c=="boolean"&&(this._mod=c);let{nBitLength:f,
nByteLength:l}=cg(e,n);if(l>2048)throw new Error("invalid field: expected ORDER of <= 2048 bytes");this.ORDER=e,this.BITS=f,this.BYTES=l,Object.freeze(this)}create(e){return Ue(e,this.ORDER)}isValid(e){
if(typeof e!="bigint")throw new TypeError("invalid field element: expected bigint, got "+typeof e);return ct<=e&&e<this.ORDER}is0(e){return e===ct}isValidNot0(e){return!this.is0(e)&&this.isValid(e)}isOdd(e){
return(e&$e)===$e}neg(e){return Ue(-e,this.ORDER)}eql(e,t){return e===t}sqr(e){return Ue(e*e,this.ORDER)}add(e,t){return Ue(e+t,this.ORDER)}sub(e,t){return Ue(e-t,this.ORDER)}mul(e,t){return Ue(e*t,this.
ORDER)}pow(e,t){return ng(e,t,this.ORDER)}div(e,t){return Ue(e*Zu(t,this.ORDER),this.ORDER)}sqrN(e){return e*e}addN(e,t){return e+t}subN(e,t){return e-t}mulN(e,t){return e*t}inv(e){return Zu(e,this.ORDER)}sqrt(e){
let t=Ju.get(this);return t||Ju.set(this,t=ig(this.ORDER)),t(this,e)}toBytes(e){return this.isLE?vi(e,this.BYTES):mf(e,this.BYTES)}fromBytes(e,t=!1){et(e),Ht(t,"skipValidation");let{_lengths:n,BYTES:s,
isLE:o,ORDER:i,_mod:a}=this;if(n){if(e.length<1||!n.includes(e.length)||e.length>s)throw new Error("Field.fromBytes: expected "+n+" bytes, got "+e.length);let f=new Uint8Array(s);f.set(e,o?0:f.length-
e.length),e=f}if(e.length!==s)throw new Error("Field.fromBytes: expected "+s+" bytes, got "+e.length);let c=o?Er(e):bi(e);if(a&&(c=Ue(c,i)),!t&&!this.isValid(c))throw new Error("invalid field element:\
 outside of range 0..ORDER");return c}invertBatch(e){return Ei(this,e,!0)}cmov(e,t,n){return Ht(n,"condition"),n?t:e}};function Si(r,e={}){return Object.freeze(ki.prototype),new ki(r,e)}var Ef=BigInt(0),Ks=BigInt(1),fg=BigInt(4),vf=16,ih=128,lg=5,ah=2**31;function Ws(r){let e=r;if(typeof e!="function")throw new TypeError('"Point" expected constructor, got type='+typeof r);hn(e.fromAffine,
"Point.fromAffine"),hn(e.fromBytes,"Point.fromBytes"),hn(e.fromHex,"Point.fromHex"),Wr(e.BASE,"Point.BASE"),Wr(e.ZERO,"Point.ZERO"),Gn(e.Fp),Gn(e.Fn)}function fh(r,e){Ws(r),lh(e,r);let t=Ei(r.Fp,e.map(
n=>n.Z));return e.map((n,s)=>r.fromAffine(n.toAffine(t[s])))}function ug(r,e,t=1){if(Vn(r,"windowSize"),r<t||r>e)throw new RangeError("invalid window size, expected ["+t+".."+e+"], got W="+r)}function hg(r,e){
let t=r*(4*e+128);if(t>ah)throw new RangeError("invalid window size: table would need ~"+Math.ceil(t/2**20)+" MiB, max "+ah/2**20+" MiB")}function dg(r,e){if(r!==void 0){hn(r,"randomBytes");try{let t=r(
e);if(!Fs(t)||t.length!==e)return}catch{return}return r}}function lh(r,e){xi(r,"points"),r.forEach((t,n)=>{if(!(t instanceof e))throw new Error("invalid point at index "+n)})}function pg(r,e,t){if(!Array.
isArray(r))throw new Error("array of scalars expected");r.forEach((n,s)=>{if(!(t===void 0?e.isValid(n):zr(n)&&n<t))throw new Error("invalid scalar at index "+s)})}var uh=new WeakMap;function kf(r){return uh.
get(r)||1}function mg(r,e){let t=r.double(),n=[r];for(let s=1;s<e;s++)n.push(n[s-1].add(t));return n}function gg(r,e){let t=2**e,n=t/2,s=BigInt(t-1),o=[];for(;r>Ef;){let i=0;r&Ks&&(i=Number(r&s),i>=n&&
(i-=t),r-=BigInt(i)),o.push(i),r>>=Ks}return o}function wg(r,e,t){let n=2**e,s=n/2,o=BigInt(n-1),i=BigInt(e),a=[];for(let c=0;c<t;c++){let f=Number(r&o);r>>=i,f>s&&(f-=n,r+=Ks),a.push(f)}if(r!==Ef)throw new Error(
"invalid wnaf");return a}function yg(r,e,t){let n=0;for(let o of t)n=Math.max(n,o.length);let s=r;for(let o=n-1;o>=0;o--){o!==n-1&&(s=s.double());for(let i=0;i<t.length;i++){let a=t[i][o];if(a){let c=e[i][Math.
abs(a)-1>>1];s=s.add(a<0?c.negate():c)}}}return s}var Ai=class{Point;BASE;ZERO;randomBytes;wnafPrecomputes=new WeakMap;baseCanBeBlinded;bits;constructor(e,t){Ws(e),this.randomBytes=dg(t,vf),this.Point=
e,this.BASE=e.BASE,this.ZERO=e.ZERO,this.bits=e.Fn.BITS}buildWnafTable(e,t,n){let s=Math.ceil(n/t)+1,o=2**(t-1),i=[],a=e;for(let c=0;c<s;c++){let f=a;for(let l=0;l<o;l++)i.push(f),f=f.add(a);a=i[i.length-
1].double()}return{W:t,bits:n,windows:s,comp:i}}wnafCachedCT(e,t){let{W:n,windows:s,comp:o}=e,i=2**(n-1),a=wg(t,n,s),c=this.ZERO,f=this.BASE;for(let l=0;l<s;l++){let u=a[l],h=l*i,d=Math.abs(u)-1,m=o[h];
for(let p=1;p<i;p++)m=p===d?o[h+p]:m;let g=m.negate();u===0?f=f.add(o[h]):c=c.add(u<0?g:m)}return{p:c,f}}getWnafPrecomputes(e,t,n,s){let o=this.wnafPrecomputes.get(t),i=o?.find(a=>a.W===e&&a.bits===n);
return i||(i=this.buildWnafTable(t,e,n),typeof s=="function"&&(i={...i,comp:s(i.comp)}),o||(o=[],this.wnafPrecomputes.set(t,o)),o.push(i)),i}assertPoint(e){if(!(e instanceof this.Point))throw new TypeError(
'"point" expected Point instance, got type='+typeof e)}validateMulInput(e,t){if(this.assertPoint(e),!gf(t,Ks,this.Point.Fn.ORDER))throw new Error("invalid scalar")}runCT(e,t,n,s){let o=kf(e);return o===
1?this.fixedWindowCT(e,t,n):this.wnafCachedCT(this.getWnafPrecomputes(o,e,n,s),t)}mulCT(e,t,n){return this.validateMulInput(e,t),this.runCT(e,t,this.bits,n)}mulCTBlinded(e,t,n){if(this.validateMulInput(
e,t),this.randomBytes===void 0)throw new Error("randomBytes is required for scalar blinding");let s=this.Point.Fn.BITS+ih,o=this.randomBytes(vf);if(!Fs(o)||o.length!==vf)throw new Error("randomBytes r\
eturned invalid byte array");o[0]=o[0]&63|128;let i=t+bi(o)*this.Point.Fn.ORDER;return this.runCT(e,i,s,n)}fixedWindowCT(e,t,n){let s=lg,o=1<<s,i=Yu(s),a=new Array(o);a[0]=this.ZERO;for(let l=1;l<o;l++)
a[l]=a[l-1].add(e);let c=Math.ceil(n/s),f=this.ZERO;for(let l=c-1;l>=0;l--){if(l!==c-1)for(let d=0;d<s;d++)f=f.double();let u=Number(t>>BigInt(l*s)&i),h=a[0];for(let d=1;d<o;d++)h=d===u?a[d]:h;f=f.add(
h)}return{p:f,f}}shouldBlind(e,t){return this.randomBytes===void 0?!1:t===Ks?!0:e!==this.BASE?!1:(this.baseCanBeBlinded===void 0&&(this.baseCanBeBlinded=this.mulUnsafe(this.BASE,this.Point.Fn.ORDER).is0()),
this.baseCanBeBlinded)}mulSecret(e,t,n,s){return this.shouldBlind(e,n)?this.mulCTBlinded(e,t,s):this.mulCT(e,t,s)}mulUnsafe(e,t,n){if(this.assertPoint(e),!zr(t))throw new Error("invalid scalar");let s=kf(
e);if(s===1||t>=this.Point.Fn.ORDER)return xg(this.Point,[e],[t],!0);let o=this.getWnafPrecomputes(s,e,this.bits,n);return this.wnafCachedCT(o,t).p}setWindowSize(e,t){this.assertPoint(e),ug(t,this.bits);
let n=Math.ceil((this.bits+ih)/t)+1;hg(n*2**(t-1),this.Point.Fp.BYTES),uh.set(e,t),this.wnafPrecomputes.delete(e)}hasWindowSize(e){return kf(e)!==1}};function xg(r,e,t,n=!1){if(Ws(r),lh(e,r),Ht(n,"all\
owOversized"),pg(t,r.Fn,n?r.Fn.ORDER**fg:void 0),e.length!==t.length)throw new Error("arrays of points and scalars must have equal length");let s=e.map(i=>mg(i,4)),o=t.map(i=>gg(i,4));return yg(r.ZERO,
s,o)}function ch(r,e,t){if(e){if(e.ORDER!==r)throw new Error("Field.ORDER must match order: Fp == p, Fn == n");return Gn(e),e}else return Si(r,{isLE:t})}function hh(r,e,t={},n){if(r!=="weierstrass"&&r!=="e\
dwards")throw new Error('expected curve type "weierstrass" or "edwards"');if(n===void 0&&(n=r==="edwards"),!e||typeof e!="object")throw new Error(`expected valid ${r} CURVE object`);Nt(t);let s=r==="w\
eierstrass"?"b":"d",o={};for(let c of["p","n","h","Gx","Gy","a",s]){let f=Ie(e,c);f!==void 0&&(o[c]=f)}for(let c of["p","n","h"]){let f=o[c];if(!(zr(f)&&f!==Ef))throw new Error(`CURVE.${c} must be pos\
itive bigint`)}let i=ch(o.p,Ie(t,"Fp"),n),a=ch(o.n,Ie(t,"Fn"),n);for(let c of["Gx","Gy","a",s])if(!i.isValid(o[c]))throw new Error(`CURVE.${c} must be valid field element of CURVE.Fp`);return e=Object.
freeze({...e,...o}),{CURVE:e,Fp:i,Fn:a}}function Oi(r,e){return function(n){let s=r(n);return{secretKey:s,publicKey:e(s)}}}var Mi=BigInt(0),zs=BigInt(1),Ti=BigInt(2),bg=BigInt(4),dh=BigInt(8);function vg(r,e,t,n){let s=r.sqr(t),o=r.sqr(n),i=r.add(r.mul(e.a,s),o),a=r.add(r.ONE,r.mul(e.d,r.mul(s,o)));return r.eql(i,a)}function ph(r,e={}){
Nt(e,{},{FpFnLE:"boolean"},"extraOpts");let t=e,n=hh("edwards",r,t,Ie(t,"FpFnLE")),{Fp:s,Fn:o}=n,i=n.CURVE,{h:a}=i;if($s(s,i.a)!==1)throw new Error("edwards: CURVE.a must be a square in Fp for complet\
e addition formulas");if($s(s,i.d)!==-1)throw new Error("edwards: CURVE.d must be a non-square in Fp for complete addition formulas");Nt(t,{},{uvRatio:"function",randomBytes:"function"});let c=Ie(t,"r\
andomBytes")??js,f=Ie(t,"uvRatio"),l=Ti<<BigInt(s.BYTES*8)-zs;if(!s.isLE)throw new RangeError("edwards: Fp must be little-endian");if(s.ORDER>=l>>zs)throw new RangeError("edwards: Fp needs a spare top\
 bit for the sign of x, use wider Fp");function u(b){if(!s.isOdd)throw new Error("Field does not have .isOdd()");return s.isOdd(b)}let h=f===void 0?(b,k)=>{try{return{isValid:!0,value:s.sqrt(s.div(b,k))}}catch{
return{isValid:!1,value:Mi}}}:f;if(!vg(s,i,i.Gx,i.Gy))throw new Error("bad curve params: generator point");let d=s.eql(i.a,s.neg(s.ONE))?b=>s.neg(b):s.eql(i.a,s.ONE)?b=>b:b=>s.mul(i.a,b);function m(b,k,T=!1){
let v=T?zs:Mi;return dn("coordinate "+b,k,v,s.ORDER),k}function g(b){if(!(b instanceof p))throw new Error("EdwardsPoint expected")}class p{static BASE=new p(i.Gx,i.Gy,s.ONE,s.mul(i.Gx,i.Gy));static ZERO=new p(
s.ZERO,s.ONE,s.ONE,s.ZERO);static Fp=s;static Fn=o;X;Y;Z;T;constructor(k,T,v,D){this.X=m("x",k),this.Y=m("y",T),this.Z=m("z",v,!0),this.T=m("t",D),Object.freeze(this)}static CURVE(){return i}static fromAffine(k){
if(k instanceof p)throw new Error("extended point not allowed");let{x:T,y:v}=k||{};return m("x",T),m("y",v),new p(T,v,s.ONE,s.mul(T,v))}static fromBytes(k,T=!1){let v=s.BYTES,{a:D,d:U}=i;k=zt(et(k,v,"\
point")),Ht(T,"zip215");let X=zt(k),W=k[v-1];X[v-1]=W&-129;let z=Er(X),Y=T?l:s.ORDER;dn("point.y",z,Mi,Y);let Z=s.sqr(z),K=s.sub(Z,s.ONE),V=s.sub(s.mulN(U,Z),D),{isValid:O,value:B}=h(K,V);if(!O)throw new RangeError(
"bad point: invalid y coordinate");let H=u(B),G=(W&128)!==0;if(!T&&s.is0(B)&&G)throw new RangeError("bad point: x=0 and x_0=1");return G!==H&&(B=s.neg(B)),p.fromAffine({x:B,y:T?s.create(z):z})}static fromHex(k,T=!1){
return p.fromBytes(Gu(k),T)}get x(){return this.toAffine().x}get y(){return this.toAffine().y}precompute(k=6,T=!0){return Ht(T,"isLazy"),y.setWindowSize(this,k),T||this.multiply(Ti),this}assertValidity(){
let k=this,{a:T,d:v}=i;if(k.is0())throw new RangeError("bad point: ZERO");let{X:D,Y:U,Z:X,T:W}=k,z=s.sqr(D),Y=s.sqr(U),Z=s.sqr(X),K=s.sqr(Z),V=s.mul(z,T),O=s.mul(s.add(V,Y),Z),B=s.add(K,s.mul(v,s.mul(
z,Y)));if(!s.eql(O,B))throw new RangeError("bad point: equation left != right (1)");let H=s.mul(D,U),G=s.mul(X,W);if(!s.eql(H,G))throw new RangeError("bad point: equation left != right (2)")}equals(k){
g(k);let{X:T,Y:v,Z:D}=this,{X:U,Y:X,Z:W}=k,z=s.mul(T,W),Y=s.mul(U,D),Z=s.mul(v,W),K=s.mul(X,D);return s.eql(z,Y)&&s.eql(Z,K)}is0(){return this.equals(p.ZERO)}negate(){return new p(s.neg(this.X),this.Y,
this.Z,s.neg(this.T))}double(){let{X:k,Y:T,Z:v}=this,D=s.sqr(k),U=s.sqr(T),X=s.mul(s.sqr(v),Ti),W=d(D),z=s.addN(k,T),Y=s.sub(s.subN(s.sqr(z),D),U),Z=s.addN(W,U),K=s.subN(Z,X),V=s.subN(W,U),O=s.mul(Y,K),
B=s.mul(Z,V),H=s.mul(Y,V),G=s.mul(K,Z);return new p(O,B,G,H)}add(k){g(k);let{d:T}=i,{X:v,Y:D,Z:U,T:X}=this,{X:W,Y:z,Z:Y,T:Z}=k,K=s.mul(v,W),V=s.mul(D,z),O=s.mul(s.mulN(X,T),Z),B=s.mul(U,Y),H=s.sub(s.subN(
s.mulN(s.addN(v,D),s.addN(W,z)),K),V),G=s.subN(B,O),Q=s.addN(B,O),ie=s.sub(V,d(K)),se=s.mul(H,G),Ee=s.mul(Q,ie),He=s.mul(H,ie),Ye=s.mul(G,Q);return new p(se,Ee,Ye,He)}subtract(k){return g(k),this.add(
k.negate())}multiply(k){if(!o.isValidNot0(k))throw new RangeError("invalid scalar: expected 1 <= sc < curve.n");let{p:T,f:v}=y.mulSecret(this,k,a,x);return x([T,v])[0]}multiplyUnsafe(k){if(!o.isValid(
k))throw new RangeError("invalid scalar: expected 0 <= sc < curve.n");return k===Mi?p.ZERO:this.is0()||k===zs?this:y.mulUnsafe(this,k,x)}isSmallOrder(){return this.clearCofactor().is0()}isTorsionFree(){
return y.mulUnsafe(this,i.n).is0()}toAffine(k){let T=this,v=k;if(v!=null&&typeof v!="bigint")throw new TypeError('"invertedZ" expected bigint, got type='+typeof v);let{X:D,Y:U,Z:X}=T,W=T.is0();v==null&&
(v=W?s.create(dh):s.inv(X));let z=s.mul(D,v),Y=s.mul(U,v),Z=s.mul(X,v);if(W)return{x:s.ZERO,y:s.ONE};if(!s.eql(Z,s.ONE))throw new Error("invZ was invalid");return{x:z,y:Y}}clearCofactor(){return a===zs?
this:a===Ti?this.double():a===bg?this.double().double():a===dh?this.double().double().double():this.multiplyUnsafe(a)}toBytes(){let{x:k,y:T}=this.toAffine(),v=s.toBytes(T);return v[v.length-1]|=u(k)?128:
0,v}toHex(){return Vu(this.toBytes())}toString(){return`<Point ${this.is0()?"ZERO":this.toHex()}>`}}let x=b=>fh(p,b),y=new Ai(p,c);return y.bits>=6&&p.BASE.precompute(6),Object.freeze(p.prototype),Object.
freeze(p),p}function mh(r,e,t={}){if(Ws(r),typeof e!="function")throw new Error('"hash" function param is required');let n=e,s=t;Nt(s,{},{adjustScalarBytes:"function",randomBytes:"function",domain:"function",prehash:"\
function",zip215:"boolean",mapToCurve:"function",toMontgomery:"function",toMontgomerySecret:"function"});let o=Ie(s,"prehash"),{BASE:i,Fp:a,Fn:c}=r;if(!c.isLE)throw new RangeError("eddsa: Fn must be l\
ittle-endian");let f=n.outputLen,l=2*a.BYTES;if(f!==void 0&&(qs(f,"hash.outputLen"),f!==l))throw new Error(`hash.outputLen must be ${l}, got ${f}`);let u=Ie(s,"randomBytes")??js,h=Ie(s,"toMontgomery"),
d=Ie(s,"toMontgomerySecret"),m=Ie(s,"adjustScalarBytes"),g=m===void 0?O=>O:m,p=Ie(s,"domain"),x=p===void 0?(O,B,H)=>{if(Ht(H,"phflag"),B.length||H)throw new Error("Contexts/pre-hash are not supported");
return O}:p;function y(O){return c.create(Er(O))}function b(O){let B=z.secretKey;et(O,z.secretKey,"secretKey");let H=et(n(O),2*B,"hashedSecretKey"),G=g(H.slice(0,B)),Q=H.slice(B,2*B),ie=y(G);return{head:G,
prefix:Q,scalar:ie}}function k(O){let{head:B,prefix:H,scalar:G}=b(O),Q=i.multiply(G),ie=Q.toBytes();return{head:B,prefix:H,scalar:G,point:Q,pointBytes:ie}}function T(O){return k(O).pointBytes}function v(O=Uint8Array.
of(),...B){let H=pf(...B);return y(n(x(H,et(O,void 0,"context"),!!o)))}function D(O,B,H={}){Nt(H,{},{},"options"),O=zt(et(O,void 0,"message"));let G=Ie(H,"context");G!==void 0&&(G=zt(et(G,void 0,"cont\
ext"))),o&&(O=o(O));let{prefix:Q,scalar:ie,pointBytes:se}=k(B),Ee=v(G,Q,O),He=i.multiply(Ee).toBytes(),Ye=v(G,He,se,O),Ne=c.create(Ee+Ye*ie);if(!c.isValid(Ne))throw new Error("sign failed: invalid s");
let Ke=pf(He,c.toBytes(Ne));return et(Ke,z.signature,"result")}let U={zip215:Ie(s,"zip215")};function X(O,B,H,G=U){Nt(G);let Q=Ie(G,"context"),ie=Ie(G,"zip215"),se=ie===void 0?!!U.zip215:ie,Ee=z.signature;
O=zt(et(O,Ee,"signature")),B=et(B,void 0,"message"),H=zt(et(H,z.publicKey,"publicKey")),se!==void 0&&Ht(se,"zip215"),x(Uint8Array.of(),Q===void 0?Uint8Array.of():et(Q,void 0,"context"),!!o),o&&(B=o(B));
let He=Ee/2,Ye=O.subarray(0,He),Ne=Er(O.subarray(He,Ee)),Ke,st,Je;try{Ke=r.fromBytes(H,se),st=r.fromBytes(Ye,se),Je=i.multiplyUnsafe(Ne)}catch{return!1}if(!se&&Ke.isSmallOrder())return!1;let Rt=v(Q,Ye,
H,B);return st.add(Ke.multiplyUnsafe(Rt)).subtract(Je).clearCofactor().is0()}let W=a.BYTES,z={secretKey:W,publicKey:W,signature:2*W,seed:W};function Y(O){return O=O===void 0?u(z.seed):O,et(O,z.seed,"s\
eed")}function Z(O){return Fs(O)&&O.length===z.secretKey}function K(O,B){B!==void 0&&Ht(B,"zip215");try{return!!r.fromBytes(O,B===void 0?U.zip215:B)}catch{return!1}}let V={getExtendedPublicKey:k,randomSecretKey:Y,
isValidSecretKey:Z,isValidPublicKey:K,toMontgomery(O){if(h===void 0)throw new Error("Montgomery conversion is not supported for this curve");return h(r.fromBytes(O))},toMontgomerySecret(O){if(d===void 0)
throw new Error("Montgomery conversion is not supported for this curve");return d(O)}};return Object.freeze(z),Object.freeze(V),Object.freeze({keygen:Oi(Y,T),getPublicKey:T,sign:D,verify:X,utils:V,Point:r,
lengths:z})}var mn=BigInt(0),Pt=BigInt(1),Ri=BigInt(2);function gh(r,e){return r+e-(e>>Pt<<Pt)}function kg(r){let e=BigInt(6)*r;return(t,n,s)=>{let o=n+s,a=((e+s-n)*t+n)%r;return{x_2:a,x_3:o-a}}}function Eg(r){Nt(r,{P:"bigint",type:"string",adjustScalarBytes:"function",powPminus2:"function"},{randomBytes:"function",scalarMultBase:"function"});let e=r;return Object.freeze({...e,P:e.P,type:e.type,
adjustScalarBytes:e.adjustScalarBytes,powPminus2:e.powPminus2,randomBytes:Ie(e,"randomBytes"),scalarMultBase:Ie(e,"scalarMultBase")})}function wh(r){let e=Eg(r),{P:t,type:n,adjustScalarBytes:s,powPminus2:o,
randomBytes:i}=e,a=e.scalarMultBase,c=n==="x25519";if(!c&&n!=="x448")throw new Error("invalid type");let f=i===void 0?js:i,l=c?255:448,u=kg(t),h=c?32:56,d=BigInt(c?9:5),m=BigInt(c?121665:39081),g=c?Ri**
BigInt(254):Ri**BigInt(447),p=c?BigInt(8)*(Ri**BigInt(251)-Pt):BigInt(4)*(Ri**BigInt(445)-Pt),x=g+p+Pt,y=O=>Ue(O,t),b=k(d);function k(O){return vi(y(O),h)}function T(O){let B=zt(et(O,h,"uCoordinate"));
return c&&(B[31]&=127),y(Er(B))}function v(O){return Er(s(zt(et(O,h,"scalar"))))}let D=new Set(c?[mn,Pt,t-Pt,BigInt("325606250916557431795983626356110631294008115727848805560023387167927233504"),BigInt(
"39382357235489614581723060781553021112529911719440698176882885853963445705823")]:[mn,Pt,t-Pt]);function U(O,B){let H=T(B);if(D.has(H))throw new Error("invalid private or public key received");let G=Y(
H,v(O));if(G===mn)throw new Error("invalid private or public key received");return k(G)}function X(O){if(a===void 0)return U(O,b);let B=v(O);dn("scalar",B,g,x);let H=y(a(B));if(H===mn)throw new Error(
"invalid private or public key received");return k(H)}let W=X,z=U;function Y(O,B){dn("u",O,mn,t),dn("scalar",B,g,x);let H=B,G=t+O,Q=Pt,ie=mn,se=O,Ee=Pt,He=H^H>>Pt;for(let Ke=BigInt(l-1);Ke>=mn;Ke--){let st=gh(
t,He>>Ke);({x_2:Q,x_3:se}=u(st,Q,se)),{x_2:ie,x_3:Ee}=u(st,ie,Ee);let Je=Q+ie,Rt=y(Je*Je),yr=Q-ie,Cr=y(yr*yr),on=Rt-Cr,In=se+Ee,Bn=se-Ee,Cn=y(Bn*Je),Hn=y(In*yr),Nn=Cn+Hn,Un=Cn-Hn;se=y(Nn*Nn),Ee=y(G*y(
Un*Un)),Q=y(Rt*Cr),ie=y(on*(Rt+y(m*on)))}let Ye=gh(t,H);({x_2:Q,x_3:se}=u(Ye,Q,se)),{x_2:ie,x_3:Ee}=u(Ye,ie,Ee);let Ne=o(ie);return y(Q*Ne)}let Z={secretKey:h,publicKey:h,seed:h},K=O=>(O=O===void 0?f(
h):O,et(O,Z.seed,"seed"),O),V={randomSecretKey:K};return Object.freeze(Z),Object.freeze(V),Object.freeze({keygen:Oi(K,W),getSharedSecret:z,getPublicKey:W,scalarMult:U,scalarMultBase:X,utils:V,GuBytes:b.
slice(),lengths:Z})}var yh=BigInt(0),Sf=BigInt(1),xh=BigInt(2),Sg=BigInt(3),Ag=BigInt(5),Og=BigInt(8),_i=BigInt("0x7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffed"),Mg={p:_i,n:BigInt("0x10000000000000000\
00000000000000014def9dea2f79cd65812631a5cf5d3ed"),h:Og,a:BigInt("0x7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffec"),d:BigInt("0x52036cee2b6ffe738cc740797779e89800700a4d4141d8ab75eb4d\
ca135978a3"),Gx:BigInt("0x216936d3cd6e53fec0a4e231fdd6dc5c692cc7609525a7b2c9562d608f25d51a"),Gy:BigInt("0x6666666666666666666666666666666666666666666666666666666666666658")};function kh(r){let e=BigInt(
10),t=BigInt(20),n=BigInt(40),s=BigInt(80),o=_i,a=r*r%o*r%o,c=Ut(a,xh,o)*a%o,f=Ut(c,Sf,o)*r%o,l=Ut(f,Ag,o)*f%o,u=Ut(l,e,o)*l%o,h=Ut(u,t,o)*u%o,d=Ut(h,n,o)*h%o,m=Ut(d,s,o)*d%o,g=Ut(m,s,o)*d%o,p=Ut(g,e,
o)*l%o;return{pow_p_5_8:Ut(p,xh,o)*r%o,b2:a}}function Af(r){return r[0]&=248,r[31]&=127,r[31]|=64,r}var bh=BigInt("19681161376707505956807079304988542015446066515923890162744021073123829784752");function Tg(r,e){
let t=_i,n=Ue(e*e*e,t),s=Ue(n*n*e,t),o=kh(r*s).pow_p_5_8,i=Ue(r*n*o,t),a=Ue(e*i*i,t),c=i,f=Ue(i*bh,t),l=a===r,u=a===Ue(-r,t),h=a===Ue(-r*bh,t);return l&&(i=c),(u||h)&&(i=f),oh(i,t)&&(i=Ue(-i,t)),{isValid:l||
u,value:i}}var Vs=ph(Mg,{uvRatio:Tg}),vh=Vs.Fp;function Rg(r){let{y:e}=r;return vh.toBytes(vh.div(Sf+e,Sf-e))}function _g(r){let e=Vs.Fp.BYTES;return It(r,e),Af(Fc(r.subarray(0,e))).slice(0,e)}function Lg(r){return mh(Vs,Fc,Object.assign({adjustScalarBytes:Af,toMontgomery:Rg,toMontgomerySecret:_g,zip215:!0},r))}var gn=Lg({});var Eh=(()=>{let r=_i,e=t=>{let{pow_p_5_8:n,b2:s}=kh(t);return Ue(Ut(n,Sg,r)*s,r)};return wh({P:r,type:"x25519",powPminus2:e,adjustScalarBytes:Af,scalarMultBase:t=>{let n=Ue(t,Vs.Fn.ORDER);if(n===yh)return yh;
let s=Vs.BASE.multiply(n);return Ue((s.Z+s.Y)*e(Ue(s.Z-s.Y,r)),r)}})})();var Sh=Object.freeze(["0100000000000000000000000000000000000000000000000000000000000000","c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a","0000000000000000000000000000000000000000000\
000000000000000000080","26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05","ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f","26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3\
c63339b13802886d53fc85","0000000000000000000000000000000000000000000000000000000000000000","c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac03fa"]);var Ig=or("guildhall\0"),Bg=De("302e020100300506032b657004220420");function Ah(r){return`${r.slice(0,62)}${Number.parseInt(r.slice(62),16)&127}`.toLowerCase()}var Cg=new Set([...Sh,`ed${"ff".repeat(31)}`,
`ee${"ff".repeat(31)}`].map(Ah));function Oh(r){return Cg.has(Ah(r))}function Of(r){return _t(Ig,De(r))}function Vt(r){return We(Pn(r))}var bt=class{#e;#t;public;constructor(e=Vt(32)){this.#e=De(e.trim());
let t=_t(Bg,It(this.#e,32));this.#t=$n?.createPrivateKey({key:t,format:"der",type:"pkcs8"});let n=this.#t?.export({format:"jwk"}).x;this.public=We(n?Buffer.from(n,"base64url"):gn.getPublicKey(this.#e))}exportSeed(){
return We(this.#e)}sign(e){let t=Of(e);return We((this.#t&&$n?.sign(null,t,this.#t))??gn.sign(t,this.#e))}signed(e,t){return{value:t,signature:this.sign(e(t))}}};function Ot(r,e,t){if(Oh(r))return!1;let[
n,s,o]=[De(r),Of(e),De(t)];try{let i=()=>({kty:"OKP",crv:"Ed25519",x:Buffer.from(n).toString("base64url")});return $n?.verify(null,s,{key:i(),format:"jwk"},o)?!0:gn.verify(o,s,n,{zip215:!0})}catch{return!1}}
async function Li(r){let e=new Map,t=async([s,o,i])=>{let{subtle:a}=globalThis.crypto;e.has(s)||e.set(s,a.importKey("raw",De(s),"Ed25519",!1,["verify"]));let c=await e.get(s);return!Oh(s)&&a.verify("E\
d25519",c,De(i),Of(o))},n=await Promise.all(r.map(s=>t(s).catch(()=>!1)));return r.every((s,o)=>n[o]||Ot(...s))}function vt(r,e,{value:t,signature:n}){return Ot(r,e(t),n)}function Mh(r){return r instanceof Uint8Array||ArrayBuffer.isView(r)&&r.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in r&&r.BYTES_PER_ELEMENT===1}var Ii=r=>r?`"${r}" `:"";function Xn(r,e=""){if(typeof r!="number")throw new TypeError(Ii(e)+"expected number, got "+typeof r);if(!Number.isSafeInteger(r)||r<0)throw new RangeError(Ii(e)+"expected integer >= 0, got "+r);return r}function Th(r,e=""){if(typeof r!="boolean")throw new TypeError(Ii(e)+"expected boolean, got type="+typeof r);return r}function Gs(r,e,t=""){if(Mh(r)&&(e===void 0||r.length===e))return r;e!==void 0&&Xn(
e,"length");let n=Mh(r),s=e!==void 0?` of length ${e}`:"",o=n?`length=${r.length}`:`type=${typeof r}`,i=Ii(t)+"expected Uint8Array"+s+", got "+o;throw n?new RangeError(i):new TypeError(i)}function Mf(r,e=!0){if(e!==!0&&e!==!1)throw new TypeError('"checkFinished" expected boolean, got type='+typeof e);if(r.destroyed)throw new Error("hash was destroyed");if(e&&r.finished)throw new Error(
"digest() was already called")}function Rh(r,e){Gs(r,void 0,"output");let t=e.outputLen;if(!(r.length>=t))throw new RangeError('"output" expected length >= '+t)}function Tf(r){return new DataView(r.buffer,r.byteOffset,r.byteLength)}function _h(r,e,t,n=!1){let s=Uint8Array.prototype,o=Object.getPrototypeOf,i=ArrayBuffer.isView,a=Object.prototype.hasOwnProperty,c=Object.getOwnPropertyDescriptor(o(s),Symbol.toStringTag).get;return Object.
freeze(Object.assign((l,u)=>n&&u!==void 0||!i(l)||o(l)!==s||c.call(l)!=="Uint8Array"||a.call(l,"length")||a.call(l,"buffer")||a.call(l,"byteOffset")||a.call(l,"byteLength")||l.length>e?r(l,u):t(l,l.length),
r))}function Hg(r,e,t){let n=e(void 0);return r.outputLen=n.outputLen,r.blockLen=n.blockLen,r.canXOF=n.canXOF,r.create=s=>e(s),t&&Object.assign(r,t),Object.freeze(r)}function Lh(r,e){return Hg((n,s)=>{
let o=r(s);try{return o.update(n).digest()}catch(i){throw o.destroy(),i}},r,e)}var Ih=r=>({oid:Uint8Array.from([6,9,96,134,72,1,101,3,4,2,r])});var Ng=r=>r/2**32|0,Ug=r=>r>>>0;function Bh(r,e,t,n){let s=Ng(t),o=Ug(t);r.setUint32(e,n?o:s,n),r.setUint32(e+4,n?s:o,n)}var Bi=class{blockLen;outputLen;canXOF=!1;padOffset;isLE;buffer;view;finished=!1;length=0;pos=0;destroyed=!1;constructor(e,t,n,s){Xn(e,"blockLen"),Xn(t,"outputLen"),Xn(n,"padOffset"),Th(s,"isLE"),this.
blockLen=e,this.outputLen=t,this.padOffset=n,this.isLE=s,this.buffer=new Uint8Array(e),this.view=Tf(this.buffer)}update(e){Mf(this),Gs(e);let{view:t,buffer:n,blockLen:s}=this,o=e.length,i=!1;for(let a=0;a<
o;){let c=Math.min(s-this.pos,o-a);if(c===s){if(o-a<2*s&&e.byteLength-a>=s){n.set(o===s?e:e.subarray(a,a+s)),this.process(t,0),n.fill(0),a+=s,i=!0;continue}let f=Tf(e);for(;s<=o-a;a+=s)this.process(f,
a);i=!0;continue}n.set(a===0&&c===o?e:e.subarray(a,a+c),this.pos),this.pos+=c,a+=c,this.pos===s&&(this.process(t,0),this.pos=0,i=!0)}return this.length+=e.length,i&&this.roundClean(),this}digestInto(e){
Mf(this),Rh(e,this),this.finished=!0;let{buffer:t,view:n,blockLen:s,isLE:o}=this,{pos:i}=this;t[i++]=128,t.fill(0,i),this.padOffset>s-i&&(this.process(n,0),t.fill(0)),Bh(n,s-8,this.length*8,o),this.process(
n,0),this.roundClean();let a=this.outputLen,c=a/4,f=this.get();if(a%4||c>f.length)throw new Error("invalid outputLen");for(let l=0,u=0;l<c;l++,u+=4){let h=f[l];o?(e[u]=h,e[u+1]=h>>>8,e[u+2]=h>>>16,e[u+
3]=h>>>24):(e[u]=h>>>24,e[u+1]=h>>>16,e[u+2]=h>>>8,e[u+3]=h)}}digest(){let{buffer:e,outputLen:t}=this;this.digestInto(e);let n=e.slice(0,t);return this.destroy(),n}_cloneIntoMeta(e){let{buffer:t,length:n,
finished:s,destroyed:o,pos:i}=this;return e.destroyed=o,e.finished=s,e.length=n,e.pos=i,i&&e.buffer.set(t),e}clone(){return this._cloneInto()}};function Rf(r,e,t){let n=0;for(let s=2,o=0;o<r.length;s++){
let i=2;for(;s%i;)i++;if(i===s){let a=e(s)%1*4294967296|0;r[o++]=a,n=(n<<5)-n+a|0}}if(n!==t)throw new Error("invalid SHA2 constants");return r}var _f=Rf(new Uint32Array(8),Math.sqrt,-1516613119);var Ch=Rf(new Int32Array(64),Math.cbrt,-366505483),Ci=new Int32Array(new ArrayBuffer(64)),Lf=!1;function Pg(r,e,t){r[e]=t>>>24,r[e+1]=t>>>16,r[e+2]=t>>>8,r[e+3]=t}var Dg=new Int32Array(8);function Hh(r,e){
let t=r[0],n=r[1],s=r[2],o=r[3],i=r[4],a=r[5],c=r[6],f=r[7],l=0,u=0;for(let h=0;h<64;h+=2){let d=h&15,m=e[d];if(h>=16){let x=e[d+1&15],y=e[d+14&15];m=(m+((x>>>7|x<<25)^(x>>>18|x<<14)^x>>>3)|0)+(e[d+9&
15]+((y>>>17|y<<15)^(y>>>19|y<<13)^y>>>10)|0)|0,e[d]=m}l=((f+Ch[h]|0)+m|0)+(c^i&(a^c))|0,l=l+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&n^s&(t^n))|
0,f=c,c=a,a=i,i=o+l|0,o=s,s=n,n=t,t=l+u|0;let g=h+1&15,p=e[g];if(h>=16){let x=e[g+1&15],y=e[g+14&15];p=(p+((x>>>7|x<<25)^(x>>>18|x<<14)^x>>>3)|0)+(e[g+9&15]+((y>>>17|y<<15)^(y>>>19|y<<13)^y>>>10)|0)|0,
e[g]=p}l=((f+Ch[h+1]|0)+p|0)+(c^i&(a^c))|0,l=l+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&n^s&(t^n))|0,f=c,c=a,a=i,i=o+l|0,o=s,s=n,n=t,t=l+u|0}r[0]=
t+r[0]|0,r[1]=n+r[1]|0,r[2]=s+r[2]|0,r[3]=o+r[3]|0,r[4]=i+r[4]|0,r[5]=a+r[5]|0,r[6]=c+r[6]|0,r[7]=f+r[7]|0}function Fg(r,e,t,n,s,o){o.set(t);for(let a=0;;a+=64){let c=Math.min(64,Math.max(0,e-a)),f=0;
for(;f+4<=c;f+=4){let d=a+f;s[f>>>2]=r[d]<<24|r[d+1]<<16|r[d+2]<<8|r[d+3]}for(let d=f>>>2;d<16;d++)s[d]=0;let l=0,u=24;for(;f<c;f++,u-=8)l|=r[a+f]<<u;e>=a&&c<64&&(s[f>>>2]=l|128<<u);let h=e-a<56;if(h&&
(s[15]=e*8),Hh(o,s),h)break}let i=new Uint8Array(n);for(let a=0;a<n;a+=4)Pg(i,a,o[a>>>2]);return i}function jg(r,e,t,n){let s=!Lf,o=s?Ci:new Int32Array(16),i=s?Dg:new Int32Array(8);s&&(Lf=!0);try{return Fg(
r,e,t,n,o,i)}finally{for(let a=0;a<16;a++)o[a]=0;for(let a=0;a<8;a++)i[a]=0;s&&(Lf=!1)}}function qg(r,e){let t=r.outputLen;return _h(r,119,(n,s)=>jg(n,s,e,t))}var If=class extends Bi{S;constructor(e,t){
super(64,e,8,!1);let n=new Int32Array(8);n.set(t),this.S=n}get(){return this.S}_cloneInto(e){return(e||=new this.constructor).S.set(this.S),this._cloneIntoMeta(e)}process(e,t){for(let n=0;n<16;n++,t+=
4)Ci[n]=e.getInt32(t,!1);Hh(this.S,Ci)}roundClean(){for(let e=0;e<16;e++)Ci[e]=0}destroy(){this.destroyed=!0,this.buffer.fill(0);for(let e=0;e<8;e++)this.S[e]=0}},Bf=class extends If{constructor(){super(
32,_f)}};var Nh=qg(Lh(()=>new Bf,Ih(1)),_f);var $g=r=>r[0]==="\u3042\u3044\u3053\u304F\u3057\u3093";function Uh(r){for(let e=0;e<r.length;e++){let t=r.charCodeAt(e);if(t>=55296&&t<=56319){if(e+1>=r.length)return!1;let n=r.charCodeAt(++e);if(n<56320||
n>57343)return!1}else if(t>=56320&&t<=57343)return!1}return!0}function Kg(r){if(typeof r!="string")throw new TypeError("invalid mnemonic type: "+typeof r);if(!Uh(r))throw new TypeError("expected well-\
formed Unicode string");return r.normalize("NFKD")}function Wg(r){let e=Kg(r),t=e.split(" ");if(![12,15,18,21,24].includes(t.length))throw new Error("Invalid mnemonic");return{nfkd:e,words:t}}function Ph(r){
if(Gs(r),![16,20,24,28,32].includes(r.length))throw new RangeError("invalid entropy length")}var Dh=r=>{let e=8-r.length/4;return Nh(r)[0]>>e<<e};function Fh(r){if(!Array.isArray(r)||r.length!==2048||typeof r[0]!="string")throw new TypeError("Wordlist: expected array of 2048 strings");r.forEach(
e=>{if(typeof e!="string")throw new TypeError("wordlist: non-string element: "+e);if(!Uh(e))throw new TypeError("wordlist: expected well-formed Unicode string")})}function zg(r,e){Fh(e);let t=new Uint8Array(
r.length+1);t.set(r),t[r.length]=Dh(r);let n=[],s=0,o=0;for(let i of t)s=s<<8|i,o+=8,o>=11&&(o-=11,n.push(e[s>>>o&2047]),s&=(1<<o)-1);return n}function Vg(r,e){Fh(e);let t=r.length/3*4,n=new Uint8Array(
t+1),s=0,o=0,i=0;for(let c of r){let f=e.indexOf(c);if(f===-1)throw new Error("Unknown word: "+c);for(s=s<<11|f,o+=11;o>=8;)o-=8,n[i++]=s>>>o&255;s&=(1<<o)-1}o>0&&(n[i]=s<<8-o);let a=n.subarray(0,t);if(n[t]!==
Dh(a))throw new Error("Invalid checksum");return Uint8Array.from(a)}function Cf(r,e){let{words:t}=Wg(r),n=Vg(t,e);return Ph(n),n}function jh(r,e){return Ph(r),zg(r,e).join($g(e)?"\u3000":" ")}function qh(r,e){
try{Cf(r,e)}catch{return!1}return!0}var Xs=Object.freeze(`abandon
ability
able
about
above
absent
absorb
abstract
absurd
abuse
access
accident
account
accuse
achieve
acid
acoustic
acquire
across
act
action
actor
actress
actual
adapt
add
addict
address
adjust
admit
adult
advance
advice
aerobic
affair
afford
afraid
again
age
agent
agree
ahead
aim
air
airport
aisle
alarm
album
alcohol
alert
alien
all
alley
allow
almost
alone
alpha
already
also
alter
always
amateur
amazing
among
amount
amused
analyst
anchor
ancient
anger
angle
angry
animal
ankle
announce
annual
another
answer
antenna
antique
anxiety
any
apart
apology
appear
apple
approve
april
arch
arctic
area
arena
argue
arm
armed
armor
army
around
arrange
arrest
arrive
arrow
art
artefact
artist
artwork
ask
aspect
assault
asset
assist
assume
asthma
athlete
atom
attack
attend
attitude
attract
auction
audit
august
aunt
author
auto
autumn
average
avocado
avoid
awake
aware
away
awesome
awful
awkward
axis
baby
bachelor
bacon
badge
bag
balance
balcony
ball
bamboo
banana
banner
bar
barely
bargain
barrel
base
basic
basket
battle
beach
bean
beauty
because
become
beef
before
begin
behave
behind
believe
below
belt
bench
benefit
best
betray
better
between
beyond
bicycle
bid
bike
bind
biology
bird
birth
bitter
black
blade
blame
blanket
blast
bleak
bless
blind
blood
blossom
blouse
blue
blur
blush
board
boat
body
boil
bomb
bone
bonus
book
boost
border
boring
borrow
boss
bottom
bounce
box
boy
bracket
brain
brand
brass
brave
bread
breeze
brick
bridge
brief
bright
bring
brisk
broccoli
broken
bronze
broom
brother
brown
brush
bubble
buddy
budget
buffalo
build
bulb
bulk
bullet
bundle
bunker
burden
burger
burst
bus
business
busy
butter
buyer
buzz
cabbage
cabin
cable
cactus
cage
cake
call
calm
camera
camp
can
canal
cancel
candy
cannon
canoe
canvas
canyon
capable
capital
captain
car
carbon
card
cargo
carpet
carry
cart
case
cash
casino
castle
casual
cat
catalog
catch
category
cattle
caught
cause
caution
cave
ceiling
celery
cement
census
century
cereal
certain
chair
chalk
champion
change
chaos
chapter
charge
chase
chat
cheap
check
cheese
chef
cherry
chest
chicken
chief
child
chimney
choice
choose
chronic
chuckle
chunk
churn
cigar
cinnamon
circle
citizen
city
civil
claim
clap
clarify
claw
clay
clean
clerk
clever
click
client
cliff
climb
clinic
clip
clock
clog
close
cloth
cloud
clown
club
clump
cluster
clutch
coach
coast
coconut
code
coffee
coil
coin
collect
color
column
combine
come
comfort
comic
common
company
concert
conduct
confirm
congress
connect
consider
control
convince
cook
cool
copper
copy
coral
core
corn
correct
cost
cotton
couch
country
couple
course
cousin
cover
coyote
crack
cradle
craft
cram
crane
crash
crater
crawl
crazy
cream
credit
creek
crew
cricket
crime
crisp
critic
crop
cross
crouch
crowd
crucial
cruel
cruise
crumble
crunch
crush
cry
crystal
cube
culture
cup
cupboard
curious
current
curtain
curve
cushion
custom
cute
cycle
dad
damage
damp
dance
danger
daring
dash
daughter
dawn
day
deal
debate
debris
decade
december
decide
decline
decorate
decrease
deer
defense
define
defy
degree
delay
deliver
demand
demise
denial
dentist
deny
depart
depend
deposit
depth
deputy
derive
describe
desert
design
desk
despair
destroy
detail
detect
develop
device
devote
diagram
dial
diamond
diary
dice
diesel
diet
differ
digital
dignity
dilemma
dinner
dinosaur
direct
dirt
disagree
discover
disease
dish
dismiss
disorder
display
distance
divert
divide
divorce
dizzy
doctor
document
dog
doll
dolphin
domain
donate
donkey
donor
door
dose
double
dove
draft
dragon
drama
drastic
draw
dream
dress
drift
drill
drink
drip
drive
drop
drum
dry
duck
dumb
dune
during
dust
dutch
duty
dwarf
dynamic
eager
eagle
early
earn
earth
easily
east
easy
echo
ecology
economy
edge
edit
educate
effort
egg
eight
either
elbow
elder
electric
elegant
element
elephant
elevator
elite
else
embark
embody
embrace
emerge
emotion
employ
empower
empty
enable
enact
end
endless
endorse
enemy
energy
enforce
engage
engine
enhance
enjoy
enlist
enough
enrich
enroll
ensure
enter
entire
entry
envelope
episode
equal
equip
era
erase
erode
erosion
error
erupt
escape
essay
essence
estate
eternal
ethics
evidence
evil
evoke
evolve
exact
example
excess
exchange
excite
exclude
excuse
execute
exercise
exhaust
exhibit
exile
exist
exit
exotic
expand
expect
expire
explain
expose
express
extend
extra
eye
eyebrow
fabric
face
faculty
fade
faint
faith
fall
false
fame
family
famous
fan
fancy
fantasy
farm
fashion
fat
fatal
father
fatigue
fault
favorite
feature
february
federal
fee
feed
feel
female
fence
festival
fetch
fever
few
fiber
fiction
field
figure
file
film
filter
final
find
fine
finger
finish
fire
firm
first
fiscal
fish
fit
fitness
fix
flag
flame
flash
flat
flavor
flee
flight
flip
float
flock
floor
flower
fluid
flush
fly
foam
focus
fog
foil
fold
follow
food
foot
force
forest
forget
fork
fortune
forum
forward
fossil
foster
found
fox
fragile
frame
frequent
fresh
friend
fringe
frog
front
frost
frown
frozen
fruit
fuel
fun
funny
furnace
fury
future
gadget
gain
galaxy
gallery
game
gap
garage
garbage
garden
garlic
garment
gas
gasp
gate
gather
gauge
gaze
general
genius
genre
gentle
genuine
gesture
ghost
giant
gift
giggle
ginger
giraffe
girl
give
glad
glance
glare
glass
glide
glimpse
globe
gloom
glory
glove
glow
glue
goat
goddess
gold
good
goose
gorilla
gospel
gossip
govern
gown
grab
grace
grain
grant
grape
grass
gravity
great
green
grid
grief
grit
grocery
group
grow
grunt
guard
guess
guide
guilt
guitar
gun
gym
habit
hair
half
hammer
hamster
hand
happy
harbor
hard
harsh
harvest
hat
have
hawk
hazard
head
health
heart
heavy
hedgehog
height
hello
helmet
help
hen
hero
hidden
high
hill
hint
hip
hire
history
hobby
hockey
hold
hole
holiday
hollow
home
honey
hood
hope
horn
horror
horse
hospital
host
hotel
hour
hover
hub
huge
human
humble
humor
hundred
hungry
hunt
hurdle
hurry
hurt
husband
hybrid
ice
icon
idea
identify
idle
ignore
ill
illegal
illness
image
imitate
immense
immune
impact
impose
improve
impulse
inch
include
income
increase
index
indicate
indoor
industry
infant
inflict
inform
inhale
inherit
initial
inject
injury
inmate
inner
innocent
input
inquiry
insane
insect
inside
inspire
install
intact
interest
into
invest
invite
involve
iron
island
isolate
issue
item
ivory
jacket
jaguar
jar
jazz
jealous
jeans
jelly
jewel
job
join
joke
journey
joy
judge
juice
jump
jungle
junior
junk
just
kangaroo
keen
keep
ketchup
key
kick
kid
kidney
kind
kingdom
kiss
kit
kitchen
kite
kitten
kiwi
knee
knife
knock
know
lab
label
labor
ladder
lady
lake
lamp
language
laptop
large
later
latin
laugh
laundry
lava
law
lawn
lawsuit
layer
lazy
leader
leaf
learn
leave
lecture
left
leg
legal
legend
leisure
lemon
lend
length
lens
leopard
lesson
letter
level
liar
liberty
library
license
life
lift
light
like
limb
limit
link
lion
liquid
list
little
live
lizard
load
loan
lobster
local
lock
logic
lonely
long
loop
lottery
loud
lounge
love
loyal
lucky
luggage
lumber
lunar
lunch
luxury
lyrics
machine
mad
magic
magnet
maid
mail
main
major
make
mammal
man
manage
mandate
mango
mansion
manual
maple
marble
march
margin
marine
market
marriage
mask
mass
master
match
material
math
matrix
matter
maximum
maze
meadow
mean
measure
meat
mechanic
medal
media
melody
melt
member
memory
mention
menu
mercy
merge
merit
merry
mesh
message
metal
method
middle
midnight
milk
million
mimic
mind
minimum
minor
minute
miracle
mirror
misery
miss
mistake
mix
mixed
mixture
mobile
model
modify
mom
moment
monitor
monkey
monster
month
moon
moral
more
morning
mosquito
mother
motion
motor
mountain
mouse
move
movie
much
muffin
mule
multiply
muscle
museum
mushroom
music
must
mutual
myself
mystery
myth
naive
name
napkin
narrow
nasty
nation
nature
near
neck
need
negative
neglect
neither
nephew
nerve
nest
net
network
neutral
never
news
next
nice
night
noble
noise
nominee
noodle
normal
north
nose
notable
note
nothing
notice
novel
now
nuclear
number
nurse
nut
oak
obey
object
oblige
obscure
observe
obtain
obvious
occur
ocean
october
odor
off
offer
office
often
oil
okay
old
olive
olympic
omit
once
one
onion
online
only
open
opera
opinion
oppose
option
orange
orbit
orchard
order
ordinary
organ
orient
original
orphan
ostrich
other
outdoor
outer
output
outside
oval
oven
over
own
owner
oxygen
oyster
ozone
pact
paddle
page
pair
palace
palm
panda
panel
panic
panther
paper
parade
parent
park
parrot
party
pass
patch
path
patient
patrol
pattern
pause
pave
payment
peace
peanut
pear
peasant
pelican
pen
penalty
pencil
people
pepper
perfect
permit
person
pet
phone
photo
phrase
physical
piano
picnic
picture
piece
pig
pigeon
pill
pilot
pink
pioneer
pipe
pistol
pitch
pizza
place
planet
plastic
plate
play
please
pledge
pluck
plug
plunge
poem
poet
point
polar
pole
police
pond
pony
pool
popular
portion
position
possible
post
potato
pottery
poverty
powder
power
practice
praise
predict
prefer
prepare
present
pretty
prevent
price
pride
primary
print
priority
prison
private
prize
problem
process
produce
profit
program
project
promote
proof
property
prosper
protect
proud
provide
public
pudding
pull
pulp
pulse
pumpkin
punch
pupil
puppy
purchase
purity
purpose
purse
push
put
puzzle
pyramid
quality
quantum
quarter
question
quick
quit
quiz
quote
rabbit
raccoon
race
rack
radar
radio
rail
rain
raise
rally
ramp
ranch
random
range
rapid
rare
rate
rather
raven
raw
razor
ready
real
reason
rebel
rebuild
recall
receive
recipe
record
recycle
reduce
reflect
reform
refuse
region
regret
regular
reject
relax
release
relief
rely
remain
remember
remind
remove
render
renew
rent
reopen
repair
repeat
replace
report
require
rescue
resemble
resist
resource
response
result
retire
retreat
return
reunion
reveal
review
reward
rhythm
rib
ribbon
rice
rich
ride
ridge
rifle
right
rigid
ring
riot
ripple
risk
ritual
rival
river
road
roast
robot
robust
rocket
romance
roof
rookie
room
rose
rotate
rough
round
route
royal
rubber
rude
rug
rule
run
runway
rural
sad
saddle
sadness
safe
sail
salad
salmon
salon
salt
salute
same
sample
sand
satisfy
satoshi
sauce
sausage
save
say
scale
scan
scare
scatter
scene
scheme
school
science
scissors
scorpion
scout
scrap
screen
script
scrub
sea
search
season
seat
second
secret
section
security
seed
seek
segment
select
sell
seminar
senior
sense
sentence
series
service
session
settle
setup
seven
shadow
shaft
shallow
share
shed
shell
sheriff
shield
shift
shine
ship
shiver
shock
shoe
shoot
shop
short
shoulder
shove
shrimp
shrug
shuffle
shy
sibling
sick
side
siege
sight
sign
silent
silk
silly
silver
similar
simple
since
sing
siren
sister
situate
six
size
skate
sketch
ski
skill
skin
skirt
skull
slab
slam
sleep
slender
slice
slide
slight
slim
slogan
slot
slow
slush
small
smart
smile
smoke
smooth
snack
snake
snap
sniff
snow
soap
soccer
social
sock
soda
soft
solar
soldier
solid
solution
solve
someone
song
soon
sorry
sort
soul
sound
soup
source
south
space
spare
spatial
spawn
speak
special
speed
spell
spend
sphere
spice
spider
spike
spin
spirit
split
spoil
sponsor
spoon
sport
spot
spray
spread
spring
spy
square
squeeze
squirrel
stable
stadium
staff
stage
stairs
stamp
stand
start
state
stay
steak
steel
stem
step
stereo
stick
still
sting
stock
stomach
stone
stool
story
stove
strategy
street
strike
strong
struggle
student
stuff
stumble
style
subject
submit
subway
success
such
sudden
suffer
sugar
suggest
suit
summer
sun
sunny
sunset
super
supply
supreme
sure
surface
surge
surprise
surround
survey
suspect
sustain
swallow
swamp
swap
swarm
swear
sweet
swift
swim
swing
switch
sword
symbol
symptom
syrup
system
table
tackle
tag
tail
talent
talk
tank
tape
target
task
taste
tattoo
taxi
teach
team
tell
ten
tenant
tennis
tent
term
test
text
thank
that
theme
then
theory
there
they
thing
this
thought
three
thrive
throw
thumb
thunder
ticket
tide
tiger
tilt
timber
time
tiny
tip
tired
tissue
title
toast
tobacco
today
toddler
toe
together
toilet
token
tomato
tomorrow
tone
tongue
tonight
tool
tooth
top
topic
topple
torch
tornado
tortoise
toss
total
tourist
toward
tower
town
toy
track
trade
traffic
tragic
train
transfer
trap
trash
travel
tray
treat
tree
trend
trial
tribe
trick
trigger
trim
trip
trophy
trouble
truck
true
truly
trumpet
trust
truth
try
tube
tuition
tumble
tuna
tunnel
turkey
turn
turtle
twelve
twenty
twice
twin
twist
two
type
typical
ugly
umbrella
unable
unaware
uncle
uncover
under
undo
unfair
unfold
unhappy
uniform
unique
unit
universe
unknown
unlock
until
unusual
unveil
update
upgrade
uphold
upon
upper
upset
urban
urge
usage
use
used
useful
useless
usual
utility
vacant
vacuum
vague
valid
valley
valve
van
vanish
vapor
various
vast
vault
vehicle
velvet
vendor
venture
venue
verb
verify
version
very
vessel
veteran
viable
vibrant
vicious
victory
video
view
village
vintage
violin
virtual
virus
visa
visit
visual
vital
vivid
vocal
voice
void
volcano
volume
vote
voyage
wage
wagon
wait
walk
wall
walnut
want
warfare
warm
warrior
wash
wasp
waste
water
wave
way
wealth
weapon
wear
weasel
weather
web
wedding
weekend
weird
welcome
west
wet
whale
what
wheat
wheel
when
where
whip
whisper
wide
width
wife
wild
will
win
window
wine
wing
wink
winner
winter
wire
wisdom
wise
wish
witness
wolf
woman
wonder
wood
wool
word
work
world
worry
worth
wrap
wreck
wrestle
wrist
write
wrong
yard
year
yellow
you
young
youth
zebra
zero
zone
zoo`.split(`
`));var Ys=12,Gg=4,Xg=/\u00ad|\u200c|\u200d|\u2060/g;function Hi(r){return(r.match(/[a-zA-Z]+/g)??[]).map(e=>e.toLowerCase())}function $h(r){return Xs.find(e=>e===r||r.length>=Gg&&e.startsWith(r))}function Yg(r){
return r.split(/[\r\n]/).map(t=>t.slice(t.lastIndexOf(":")+1)).filter(t=>Hi(t).length>0&&Hi(t).every($h)).join(`
`)}var Yn=class extends Error{name="PhraseError"},fr=class r{#e;constructor(e){this.#e=We(e)}static random(e){return new r(Pn(16).map((t,n)=>n<15?t:t&-2|Number(e)))}static parse(e){let t=e.normalize("\
NFKD").replace(Xg,""),n=Hi(t).length,s=n>Ys?Yg(t):t,o=Hi(s);if(o.length!==Ys)throw new Yn(`a recovery phrase has ${Ys} words, and this has ${n}`);let i=(s.match(/[0-9]+/g)??[]).map(Number),a=o.flatMap(
(f,l)=>o[i.indexOf(l+1)]??[]),c=(i.length===Ys&&a.length===Ys?a:o).map((f,l)=>{let u=$h(f);if(!u)throw new Yn(`word ${l+1} is not one that a recovery phrase can have; check its spelling`);return u});if(!qh(
c.join(" "),Xs))throw new Yn("a word of the recovery phrase is wrong, or two have changed places");return new r(Cf(c.join(" "),Xs))}words(){return jh(De(this.#e),Xs)}get isAdded(){return Number.parseInt(
this.#e.slice(-1),16)%2===1}recovery(){return new bt(E.recoverySeed(this.#e))}signing(e){return new bt(E.signingSeed([this.#e,e]))}};var Kh=M({first:S,signing:S,certificate:P(Ct),escrow:P(Gc)}),Zg={NeedsPhrase:"this takes your recovery key; give your recovery phrase",OtherPhrase:"that is not this user's recovery phrase; check the w\
ords, and whose they are",NeedsHome:"this phrase was added to an earlier key, which your home keeps; name your home",NoAccount:"that home has no account for this phrase; check the words and the home",
OtherRecovery:"you have a recovery key already; it cannot be changed",Outdated:"your home knows a later key of yours, or another recovery key; restore this device from your phrase",Exhausted:"the key \
has been replaced too often; make a new identity"},at=class extends Error{failure;name="KeyError";constructor(e){super(Zg[e]),this.failure=e}};function Vh(r){return Ku(De(E.sealingKey(r.exportSeed())),
new Uint8Array(12))}function Wh(r,e,t){return{number:e,bytes:Vh(t).encrypt(oe(Vc,r))}}function zh({bytes:r},e){try{return[Ge(Vc,Vh(e).decrypt(r))]}catch{return[]}}var Gt=class r{phrase;#e;#t;first;public;certificate;constructor(e,t){
this.phrase=t,this.#e=e,this.first=new bt(e.first),this.#t=e.signing===e.first?this.first:new bt(e.signing),this.public=this.first.public,this.certificate=e.certificate}static generate(){return r.restore(
fr.random(!1),null)}static import(e){let t=e.trim(),n=t.length===64;return new r(n?{first:t,signing:t,certificate:null,escrow:null}:Ge(Kh,De(t)),null)}static restore(e,t){let n=e.recovery(),s=t?.notes.
flatMap(a=>zh(a,n)).find(a=>a.kind==="First"),o=e.isAdded?s&&new bt(s.value):e.signing(0);if(!o)throw new at(t?"NoAccount":"NeedsHome");let i=r.of(o,e,t?.certificate.number??0);if(t&&t.certificate.signature!==
i.certificate?.signature)throw new at("NoAccount");return i}static of(e,t,n){let[s,o,i]=[e.public,t.recovery(),n===0?e:t.signing(n)],a={recovery:o.public,appointment:e.sign(E.appointment([s,o.public])),
number:n,key:i.public,signature:o.sign(E.certificate({user:s,number:n,key:i.public}))},c=t.isAdded?Wh({kind:"First",value:e.exportSeed()},null,o):null;return new r({first:e.exportSeed(),signing:i.exportSeed(),
certificate:a,escrow:c},t)}export(){return We(oe(Kh,this.#e))}withRecovery(){if(this.certificate)throw new at("OtherRecovery");return r.of(this.first,fr.random(!0),0)}unlocked(e){if(e.recovery().public!==
this.certificate?.recovery)throw new at("OtherPhrase");return new r(this.#e,e)}replacement(e){if(!this.phrase)throw new at("NeedsPhrase");let t=Math.max(e,this.keys.number)+1;if(t>=2**32)throw new at(
"Exhausted");return r.of(this.first,this.phrase,t)}get keys(){let{certificate:e}=this;return{recovery:e&&E.appointment([this.public,e.recovery]).slice(0,32),number:e?.number??0}}get credential(){return this.
certificate?.number?this.certificate:null}signerOf({kind:e},t){if(this.credential)return{kind:"Certified",value:this.credential};let n=t&&(e==="Create"||e==="Join")&&this.keys.recovery;return n?{kind:"\
Appointing",value:n}:{kind:"First"}}sign(e){return this.#t.sign(e)}signed(e,t){return this.#t.signed(e,t)}vault(e){let{certificate:t,escrow:n}=this.#e;if(!t)return null;let s=e.map(o=>Wh(o,t.number,this.#t));
return{user:this.public,certificate:t,notes:n?[n,...s]:s,groups:[]}}open(e){return e.notes.flatMap(t=>{let n=t.number===0?this.first:t.number&&this.phrase?.signing(t.number);return n?zh(t,n):[]})}};var A={vaultNotes:1024,noteBytes:512,frameBytes:48<<20,deadlineS:300,bodyBytes:61440,format1BodyBytes:32768,labelBytes:64,streamNameBytes:200,valueBytes:1024,keys:128,keysBytes:8192,purgeRanges:256,purgePositions:1024,
slowS:86400,entries:256,offers:256,pageOthers:64,namedUsers:1024,pagesWeight:2<<20,slots:4096,ownSlots:1024,records:1024,overruledBytes:16384,handedRecords:32,mandateHeads:4096,mandateStatements:64,mandateHomes:4,
hints:8,addresses:8,addressBytes:255,pasteBytes:65536,firstStatusMs:150,statusPeriodMs:1e3,idleStatusPeriodMs:3e4,idleStatusRepeatMs:6e3};function Xe(r,e){return r.length<=e&&or(r).length<=e}function Zn(r,e=Dn){
let t=e===Nr?A.format1BodyBytes:A.bodyBytes;switch(r.kind){case"Message":return Xe(r.content_type,A.labelBytes)&&r.body.length<=t;case"Create":return Xe(r.name,A.streamNameBytes)&&Xe(r.profile.name,A.
labelBytes);case"Join":return Xe(r.profile.name,A.labelBytes);case"SetProfile":return Xe(r.value.name,A.labelBytes);case"SetName":return Xe(r.value,A.labelBytes);case"Set":return Jg(r.value);case"Purg\
e":return r.ranges.length<=A.purgeRanges;default:return!0}}function Jg(r){switch(r.kind){case"Name":return Xe(r.value,A.streamNameBytes);case"Topic":return Xe(r.value,A.valueBytes);case"Rule":return r.
value.kind!=="SlowS"||r.value.value<=A.slowS;case"Key":return Xe(r.name,A.labelBytes)&&(r.value?.length??0)<=A.valueBytes;default:return!0}}function Gh(r){let e=[...r].reduce((t,[n,s])=>t+or(n).length+
s.length,0);return r.size<=A.keys&&e<=A.keysBytes}var Qg=r=>Object.freeze(r());function ew(r){return r instanceof Uint8Array||ArrayBuffer.isView(r)&&r.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in r&&r.BYTES_PER_ELEMENT===1}function tw(r){if(!ew(
r))throw new TypeError("Uint8Array expected")}function rw(r,e){if(typeof e!="string")throw new TypeError(`${r}: string expected`);return!0}function nw(r,e="number"){if(typeof r!="number")throw new TypeError(`${e}: expected number, got ${typeof r}`);
if(!Number.isSafeInteger(r))throw new RangeError(`${e}: expected safe integer, got ${r}`)}function sw(...r){let e=o=>o,t=(o,i)=>a=>o(i(a)),n=r.map(o=>o.encode).reduceRight(t,e),s=r.map(o=>o.decode).reduce(t,e);return{encode:n,decode:s}}function ow(...r){return sw(...r)}var iw=(()=>{let r=[];for(let e=0;e<40;e++)r.push(2**e);return r})();var Xh=(()=>{try{let r=new TextDecoder;return r.decode(Uint8Array.of(65,48,43,127))==="A0+\x7F"?r:void 0}catch{return}})(),Hf=8192;function aw(r){let e=r.length;if(Xh!==void 0&&e>=12)return Xh.decode(
r);if(e<=Hf)return String.fromCharCode.apply(null,r);let t="";for(let n=0;n<e;n+=Hf)t+=String.fromCharCode.apply(null,r.subarray(n,n+Hf));return t}function cw(r){if(nw(r),r<=0||r>8)throw new RangeError(
"radix2: bits should be in (0..8]");let e=iw[r]-1;return{encode:t=>{tw(t);let n=t.length,s=new Uint8Array(Math.ceil(n*8/r)),o=0,i=0,a=0;for(let c=0;c<n;)for(c+2<n?(o=o<<24|t[c]<<16|t[c+1]<<8|t[c+2],i+=
24,c+=3):(o=(o<<8|t[c])&65535,i+=8,c++);i-=r,s[a++]=o>>i&e,!(i<r););return i>0&&(s[a]=o<<r-i&e),s},decode:t=>{let n=t.length,s=new Uint8Array(Math.floor(n*r/8)),o=0,i=0,a=0;for(let c=0;c<n;c++)for(o=(o<<
r|t[c])&65535,i+=r;i>=8;i-=8)s[a++]=o>>i-8&255;if(o=o<<8-i&255,i>=r)throw new Error("Excess padding");if(o>0)throw new Error(`Non-zero padding: ${o}`);return s}}}function fw(r,e){let t=r.length;if(t>128)
throw new Error("alphabet: max 128 letters");let n=new Uint8Array(t),s=new Int8Array(128).fill(-1);for(let o=0;o<t;o++){let i=r.charCodeAt(o);if(r.codePointAt(o)!==i||i>127)throw new Error("alphabet: \
single-char ASCII letters only");n[o]=i,s[i]=o}if(e!==void 0)for(let o of Object.keys(e)){let i=o.charCodeAt(0),a=s[e[o].charCodeAt(0)];if(o.length!==1||i>127||a===void 0||a===-1)throw new Error(`alph\
abet: invalid alias ${o}`);s[i]=a}return{encode:o=>{let i=new Uint8Array(o.length);for(let a=0;a<o.length;a++){let c=o[a],f=n[c];if(f===void 0)throw new Error(`alphabet.encode: invalid digit ${c}`);i[a]=
f}return aw(i)},decode:o=>{rw("decode",o);let i=o.length,a=new Uint8Array(i);for(let c=0;c<i;c++){let f=o.charCodeAt(c),l=f<128?s[f]:-1;if(l===-1)throw new Error(`Unknown letter "${o[c]}". Allowed: ${r}`);
a[c]=l}return a}}}var Jn=Qg(()=>ow(cw(6),fw("ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_")));var lw=M({group:S,tenure:_,hints:R(ze),invites:R(we(S,S))}),Yh=we(lt,lw),uw=[1,2,3],Ni="guildhall:",Zh=4,hw={Scheme:`this is not an invite: an invite starts with "${Ni}"`,Damaged:"this invite is cut s\
hort or mistyped: copy it again",Version:"this invite is for another version of Guildhall",TooLarge:"this invite is beyond the limits of one"},Sr=class extends Error{failure;name="LinkError";constructor(e){
super(hw[e]),this.failure=e}};function Jh(r){return Jn.encode(_t(r,De(E.link(r)).subarray(0,Zh)))}function Ui(r){let{last:e,web:t=null}=r,n=e?[oe(S,e),...t===null?[]:[oe(ge,t)]]:[];return Ni+Jh(_t(oe(
Yh,[1+n.length,r]),...n))}function wn(r){if(!Xe(r,A.pasteBytes))throw new Sr("TooLarge");let e=r.split(new RegExp(Ni,"i"));if(e.length<2)throw new Sr("Scheme");let t=(e.at(-1)??"").replace(/[^\w-]/g,""),
s=Jn.decode(t.padEnd(4*Math.ceil(t.length/4),"A")).subarray(0,Math.floor(t.length*6/8)),o=s.subarray(0,-Zh);if(o.length>0&&!uw.includes(o[0]??0)&&Jh(o)===t)throw new Sr("Version");let i=dw(s);if(!i||!(Ni+
t).startsWith(Ui(i)))throw new Sr("Damaged");if(i.hints.length>A.hints||!i.hints.every(Xt)||i.invites.length>A.entries)throw new Sr("TooLarge");if(!Xe(i.web??"",A.addressBytes))throw new Sr("TooLarge");
return i}function dw(r){try{let e=new Bt(r),[t,n]=Yh.read(e);return{...n,last:t===1?null:S.read(e),web:t<3?null:ge.read(e)}}catch{return null}}function pw(r){let[,e,t]=/^([!-+\--~]+):(\d+)$/.exec(r)??
[];return!e||r.length>A.addressBytes||Number(t)>65535?null:{host:e.replace(/^\[(.*)\]$/,"$1"),port:Number(t)}}function Xt({addresses:r}){return r.length>=1&&r.length<=A.addresses&&r.every(pw)}var Zs={request:500,tail:2e3},yn=[3e4,6e4],Nf=[6e4,12e4],xn=5e3,Di=[1500,2e3],Fi=5e3;function lr(r){return 2e3<<Math.min(r,3)}function Uf(r,e=xn){return Math.min(20*2**Math.max(r-1,0),e)}function Pf(r,e){
return Math.floor(r*e/65536)}var Pi=class{now;random;group;decisions=[];wake=1/0;constructor(e,t,n){this.now=e,this.random=t,this.group=n}decide(e){this.decisions.push([this.group,e])}hasCome(e){return e>
this.now&&(this.wake=Math.min(this.wake,e)),e<=this.now}after([e,t]){return this.now+e+Pf(t-e,this.random)}afterBackoff(e,t){return this.after([0,Uf(e,t)])}};var mw=6e4,gw=4,ww=500,ji=class{kind;limit;way;state="Due";at=0;heldAt=1/0;leaveAt=1/0;isHomeUnwell=!1;silentAt=1/0;isLost=!1;barred=new Set;hope=0;refusals=0;began;earned=0;grace=0;constructor(e,t,n,s,o){
this.kind=t,this.limit=n,this.way=s,this.began=e.now,this.turn(e,s,o)}get deadline(){return this.state==="Open"?1/0:this.began+this.limit+this.earned}get pauseMax(){return Math.min(xn,Math.floor(this.
limit/2))}turn(e,t,n=e.now){[this.way,this.state,this.at,this.hope,this.silentAt,this.isLost]=[t,"Due",n,n,1/0,!1];let s=i=>Math.floor(Math.min(Math.max(this.deadline-e.now,0),mw)*i/100);this.grace=t===
"Home"?Math.min(s(20),Fi):0;let o=this.kind==="Gap"?0:this.grace;this.limit<1/0?this.heldAt=e.after([s(60),s(70)])-o:this.heldAt=t==="Home"?e.after(Di):1/0,[this.leaveAt,this.isHomeUnwell]=[1/0,!1]}giveGrace(e){
let t=Math.max(this.deadline-e.now-lr(0),0);this.heldAt=1/0,this.leaveAt===1/0&&(this.leaveAt=e.now+(this.isHomeUnwell?0:Math.min(t,this.grace)))}hear(e,t){let n=this.limit<1/0?Math.min(Math.floor(t/gw),
this.limit-this.earned):0;this.leaveAt+=n,this.earned+n>=ww&&this.kind!=="Gap"&&this.heldAt>e&&this.heldAt<1/0&&([this.heldAt,this.grace]=[this.heldAt+this.grace,0]),(this.way==="Direct"||this.heldAt>
e)&&(this.heldAt+=n),[this.earned,this.silentAt]=[this.earned+n,1/0],this.isLost&&=this.way==="Home"}fallSilent(e){this.silentAt===1/0&&(this.silentAt=e.after([0,this.way==="Home"?Zs.request:0]))}isDoubted(e){
return e.hasCome(this.silentAt)||e.hasCome(this.heldAt)}isStuck(e){return this.way==="Direct"&&(this.isLost||this.isDoubted(e))}};var yw=[6e5,66e4],Js={brief:1e3,free:3,most:1e4};function qi(r,e,t){return{until:r.after(e),cause:t}}function Df(r,e){return e==="Home"?r?.cause==="Delay"?null:r:typeof r?.cause=="object"?{...r,cause:"\
Fault"}:r}var $i=class{requests=new Map;isLocated=!1;detour=null;failures=0;streak={count:0,began:0};errand=null;search={source:0,rounds:0,due:0,hasHope:!1};probes={failed:0,silentDue:0,heldDue:0};vouched={
count:0,due:0};wantsCheck=!1;checkedAt=0;homeMayHelp=!1;isStuck=!1;isConnected=!1;get all(){return[...this.requests.values()]}answered(e,t,n){[t.way,t.state,t.at,t.isLost]=[n,"Open",e.now,!1],[t.heldAt,
t.silentAt,t.leaveAt,this.failures]=[1/0,1/0,1/0,0],n==="Home"&&([this.probes,this.vouched.count]=[{failed:0,silentDue:0,heldDue:0},0]),this.all.some(({isLost:s})=>s)||this.restartSearch(e)}fail(e,t,n,s){
let{way:o,state:i,at:a,pauseMax:c}=n,f=e.now;typeof s=="object"?f=e.afterBackoff(++n.refusals,c)+Math.min(s.Busy,xn):s==="Declined"||s==="Lied"?n.barred.add(o):s==="Disowned"?n.barred.add("Home").add(
"Direct"):f=e.afterBackoff(++this.failures,c),[n.state,n.at,n.silentAt]=["Due",f,1/0],typeof s=="object"||s==="Unavailable"?n.hope=f:o==="Direct"&&(n.isLost=!0),o==="Home"&&s==="Unavailable"&&(n.heldAt<
1/0&&(n.heldAt=Math.min(n.heldAt,e.after(Di))),n.isHomeUnwell=!0);let l=s==="Behind"||s==="CutOff"||s==="Declined"?yn:null;if(s==="Lied"&&(l=yw),i==="Open"){this.requests.delete(t);let{count:u,began:h}=this.
streak,d=u>0&&e.now<a+Js.brief;this.streak=d?{count:u+1,began:h}:{count:1,began:e.now},d&&u>=Js.free&&e.now>h+Js.most&&(l??=yn)}o==="Home"&&l&&(this.detour=qi(e,l,s==="CutOff"?e:"Fault"))}relocate(e,t){
for(let n of this.all)n.state!=="Open"&&(n.barred.delete("Direct"),n.way==="Direct"?n.turn(e,"Direct"):n.isLost&&n.silentAt===1/0&&([n.state,n.at]=["Due",e.now]),n.isLost=!1);this.errand==="Search"&&(this.
probes={failed:0,silentDue:0,heldDue:0}),[this.isLocated,this.failures]=[t,0],this.restartSearch(e)}restartSearch(e){this.errand==="Search"&&this.cancel(e),this.search={source:0,rounds:0,due:0,hasHope:!1}}probeAnswered(e){
[this.probes.failed,this.probes.heldDue]=[0,e.now+Fi];for(let t of this.all)t.way==="Home"&&e.hasCome(t.heldAt)&&t.giveGrace(e)}probeFailed(e){let t=this.probes.failed+1;this.probes={failed:t,silentDue:e.
afterBackoff(t),heldDue:e.after(Nf)};for(let n of this.all)n.isDoubted(e)&&(n.isLost=!0)}searched(e,t,n){let{search:s}=this;if(s.hasHope||=t==="Waiting"||t==="Silent",s.source=n?0:s.source+1,!n)return;
let o=500<<Math.min(s.rounds++,5);s.due=this.isLocated?e.after([o,2*o]):e.afterBackoff(s.rounds);for(let i of this.all)i.isLost&&=i.way==="Direct",i.kind==="Direct"&&!this.isLocated&&(i.kind="Plain")}doubts(e){
let t=this.all.filter(({way:s})=>s==="Home"),n=s=>t.filter(o=>e.hasCome(o[s])).length>0;return{isSilent:n("silentAt"),isHeld:n("heldAt")}}send(e,t,n){let s=this.all.reduce((a,{leaveAt:c})=>Math.min(a,
c),1/0);e.hasCome(s)&&(this.detour??=qi(e,yn,"Delay"));let o=this.detour??n,i=t&&!o?"Home":"Direct";this.isStuck=!1;for(let[a,c]of this.requests){if(e.hasCome(c.deadline)?this.end(e,a,"Fail"):c.state===
"Open"&&c.way!==i&&this.end(e,a,"Reopen"),c.state==="Open"||!this.requests.has(a))continue;c.kind==="Direct"&&this.isLocated&&c.isStuck(e)&&(c.kind="Plain");let f=c.kind==="Direct"||c.barred.has("Home")?
"Direct":i;if(f!==c.way&&c.turn(e,f),c.state==="Due"){let l=c.kind==="Reopen"?Zs.tail:Zs.request,u=typeof o?.cause=="object"?o.cause.now+Pf(l,o.cause.random):0,h=f==="Direct"&&(!this.isLocated||c.barred.
has(f)),d=e.hasCome(u);c.hope=Math.max(c.hope,u),c.isLost||=h&&d,!h&&d&&e.hasCome(c.at)&&(c.state="Sent",this.isConnected||=f==="Direct",e.decide({type:"Send",request:a,way:f}))}c.isStuck(e)&&(this.isStuck=
!0)}}runErrands(e){let{isSilent:t,isHeld:n}=this.doubts(e),{probes:s,search:o}=this,i=!this.errand&&(t&&e.hasCome(s.silentDue)||n&&e.hasCome(s.heldDue));i&&!this.isLocated&&this.probeFailed(e);let a=this.
isStuck||this.all.some(({isLost:c})=>c);this.errand&&!(this.errand==="Search"?a:t||n)&&this.cancel(e),a||(o.source=0),!this.errand&&a&&e.hasCome(o.due)?(o.source===0&&([o.hasHope,this.wantsCheck]=[!1,
!0]),this.errand="Search",e.decide({type:"Search",source:o.source,limit:lr(o.rounds)})):i&&this.isLocated&&(n&&(s.heldDue=e.after(Nf)),[this.errand,this.isConnected]=["Probe",!0],e.decide({type:"Probe",
limit:lr(s.failed)}))}giveUp(e,t,n){if(!(this.errand||this.search.hasHope))for(let[s,{way:o,isLost:i,state:a,barred:c,hope:f}]of this.requests)o!=="Direct"||!i||a==="Sent"||n&&!c.has("Home")||(c.has("\
Direct")||e.hasCome(f+t))&&this.end(e,s,"Fail")}hangUp(e){!this.isConnected||this.errand==="Probe"||this.all.some(({way:t})=>t==="Direct")||(this.isConnected=!1,e.decide({type:"Close",way:"Direct"}))}end(e,t,n){
this.requests.delete(t),e.decide({type:n,request:t})}cancel(e){this.errand=null,e.decide({type:"Cancel"})}};var xw=1e3,Ki=class{hasHome;outageLimit;routes=new Map;away=null;checking=null;checkDue={wanted:0,regular:0};constructor(e,t){this.hasHome=e,this.outageLimit=t}handle(e,t,n,s){let o=new Pi(e,t,n),i=![
...this.routes.values()].some(c=>this.isAway(c));(s.type==="Begin"||s.type==="Moved")&&!this.routes.has(n)&&(this.routes=new Map([...this.routes.set(n,new $i)].sort(([c],[f])=>c-f)));let a=this.routes.
get(n);return a&&this.take(o,a,s),i&&this.putOffCheck(o),o.wake=1/0,this.settle(o),o}deadlineOf(e,t){return this.routes.get(e)?.requests.get(t)?.deadline??0}isAtHome(e){return this.hasHome&&!this.away&&
!this.routes.get(e)?.detour}isAway(e){return(this.away??e.detour)!==null}begin(e,t,{request:n,kind:s,limit:o}){let i=l=>l&&s!=="Reopen"&&e.now>=l.until;i(this.away)&&[...this.routes.values()].every(l=>l.
requests.size===0)&&(this.away=null),i(t.detour)&&t.requests.size===0&&(t.detour=null);let a=t.streak.count-Js.free,c=s==="Reopen"&&a>0?e.afterBackoff(a):e.now,f=this.hasHome&&!this.isAway(t)&&s!=="Di\
rect"?"Home":"Direct";t.requests.set(n,new ji(e,s,o??1/0,f,c)),t.wantsCheck||=s!=="Reopen"}called(e,t,{request:n,way:s,news:o}){let i=t.requests.get(n);if(o==="Answered")i&&t.answered(e,i,s),[t.detour,
this.away]=[Df(t.detour,s),Df(this.away,s)];else{if(i?.way!==s||i.state==="Due")return;o==="Silent"?i.fallSilent(e):"Heard"in o?i.hear(e.now,o.Heard):(t.fail(e,n,i,o.Failed),s==="Home"&&o.Failed==="Un\
reachable"&&this.leave(e,e))}}take(e,t,n){n.type==="Begin"?this.begin(e,t,n):n.type==="Call"?this.called(e,t,n):n.type==="End"?t.requests.delete(n.request):n.type==="Moved"?t.relocate(e,n.is_located):
n.type==="Hinted"?t.restartSearch(e):n.type==="Mended"?t.detour=null:n.type==="Checked"&&this.checking===e.group?this.checked(e,t,n.outcome):n.type==="Challenged"&&t.isLocated&&e.now>=t.vouched.due?(t.
vouched.due=e.now+(1e3<<Math.min(t.vouched.count++,6)),e.decide({type:"Vouch"})):n.type==="Probed"&&t.errand==="Probe"?(t.errand=null,n.outcome!=="Answered"?t.probeFailed(e):t.doubts(e).isSilent?this.
leave(e,"Delay"):t.probeAnswered(e)):n.type==="Searched"&&t.errand==="Search"?(t.errand=null,t.searched(e,n.outcome,n.is_last)):n.type==="Forget"&&(t.requests.clear(),t.runErrands(e),this.hasHome&&t.hangUp(
e),this.routes.delete(e.group),this.checking===e.group&&(this.checking=null))}checked(e,t,n){this.checking=null,this.putOffCheck(e),t.homeMayHelp=n==="Waiting"||n==="Silent";let s=o=>o&&!t.isStuck&&e.
now<o.until?o:null;n==="Answered"?([this.away,t.detour]=[s(this.away),s(t.detour)],this.checkDue.regular=Math.min(this.checkDue.regular,(this.away??t.detour)?.until??1/0)):n==="Waiting"?this.away=t.isStuck?
null:this.away:this.away&&e.decide({type:"Close",way:"Home"})}putOffCheck(e){this.checkDue={wanted:e.now+xw,regular:e.after(yn)}}leave(e,t){this.away=qi(e,yn,t),e.decide({type:"Close",way:"Home"})}settle(e){
for(let[t,n]of this.routes){e.group=t,n.send(e,this.hasHome,this.away),n.runErrands(e);let s=this.isAway(n);n.wantsCheck&&=s,n.giveUp(e,this.outageLimit,n.wantsCheck||this.checking===t||s&&n.homeMayHelp),
this.hasHome&&!s&&n.hangUp(e)}this.checking===null&&this.check(e)}check(e){let[t]=[...this.routes].filter(([,o])=>this.isAway(o)&&(o.wantsCheck||o.requests.size>0)).sort(([,o],[,i])=>Number(i.wantsCheck)-
Number(o.wantsCheck)||o.checkedAt-i.checkedAt);if(!t)return;let[n,s]=t;e.hasCome(s.wantsCheck?this.checkDue.wanted:this.checkDue.regular)&&([s.wantsCheck,s.checkedAt,this.checking,e.group]=[!1,e.now,n,
n],e.decide({type:"Check",limit:lr(s.search.rounds)}))}};var Ff=2**31-1;function Dt(r,e){return Qn(new Promise(()=>{}),r,e).then(()=>{})}function Qn(r,e,t){return new Promise((n,s)=>{let o=c=>f=>{clearTimeout(a),t.removeEventListener("abort",i),c(f)},i=()=>o(
s)(t.reason),a=setTimeout(o(n),Math.min(Math.max(e,0),Ff),null);t.addEventListener("abort",i),r.then(o(n),o(s)),t.aborted&&i()})}async function pt(r,e,t){t.throwIfAborted();let n=new AbortController;try{
return await Qn(Promise.race(r(n.signal)),e,t)}finally{n.abort()}}function ce(){return new AbortController().signal}function Vr(r,e){return Uf(r,e)*Math.random()}async function Wi(r,e,t){for(let n=-1/0;r()>
n;){n=r();for(let s of[n-performance.now(),e(),0])r()<=n&&await Dt(s,t)}}var zi=class{home;router;groups=new Map;held=new Map;dropped=new FinalizationRegistry(e=>{this.groups.delete(e),this.tell(e,{type:"Forget"})});lastId=0;events=[];timer;constructor(e,t){this.home=e,this.
router=new Ki(e!==null,t)}add(e){return this.groups.set(++this.lastId,new WeakRef(e)),this.dropped.register(e,this.lastId),this.lastId}hold(e){return this.held.set(++this.lastId,e),this.lastId}release(e){
this.held.delete(e)}timeLeftMs(e,t){return this.router.deadlineOf(e,t)-Math.floor(performance.now())}isAtHome(e){return this.router.isAtHome(e)}tellAll(e){for(let t of this.groups.keys())this.tell(t,e)}tell(e,t){
if(!(this.events.push([e,t])>1))for(let n=this.events[0];n;this.events.shift(),n=this.events[0]){let s=Math.floor(performance.now()),{decisions:o,wake:i}=this.router.handle(s,Math.floor(Math.random()*
65536),...n);clearTimeout(this.timer),i<1/0&&(this.timer=setTimeout(()=>this.tell(0,{type:"Tick"}),Math.min(i-s,Ff))),o.sort(([,a],[,c])=>+(a.type==="Close")-+(c.type==="Close"));for(let[a,c]of o)c.type===
"Close"&&c.way==="Home"?this.home?.disconnect():this.groups.get(a)?.deref()?.act(c)}}};var ne=class extends AggregateError{name="Unreachable";constructor(e){super(e,`no server gave a true answer: ${e.map(t=>t.message).join("; ")||"no address to call"}`)}},tt=class extends Error{wasHeard;constructor(e,t,n=!0){
super(`${e}: ${t instanceof Error?t.message:t}`,{cause:t}),this.wasHeard=n}},ur=class extends Error{constructor(){super("its chain is older than the one asked for")}},bw={ReadOnly:"only moderators can\
 post here",SlowMode:"slow mode is on here, so wait before you post again",NoCircles:"only moderators can make circles in this group",Guarded:"only the owner can set the retention, purge over 1,024 po\
sitions at once, purge over 1,024 a day that are older than 7 days, or remove the owner of a circle that you are in",InvitePaused:"the invite is paused; try again later, or ask a moderator",InviteBusy:"\
the invite has admitted all that it may for now; try again in a minute",GroupClosed:"the group's owner has closed it; members can still read it, retract what they wrote, and leave"},J=class extends Error{refusal;name="\
Refused";constructor(e){super(bw[e]??`the group's authority refused: ${e}`),this.refusal=e}},es=class extends Error{name="NotMember";constructor(){super("you are not a member of this group; to come in\
, you need an invite to it")}};function jt(r,e){if(e==="NotMember")return new es;let t=new J(e);return e==="DeadlinePassed"||e==="Unsettled"?new kt([r],t):t}var Fe=class extends Error{problem;name="De\
clined";constructor(e){super(`the server declined: ${e.kind}${e.kind==="BadRequest"?` ${JSON.stringify(e.value.slice(0,200))}`:""}`),this.problem=e}},vw={Group:"blocked this group, which its owner can\
 hand to another server",DeletedGroup:"deleted this group",User:"blocked your key"},Zt=class extends Fe{block;name="Blocked";constructor(e){super({kind:"Blocked",value:e}),this.block=e;let t=e.reason&&
`, and says ${JSON.stringify(e.reason.slice(0,200))}`;this.message=`the server's operator has ${vw[e.what]}${t}`}};function kw(r){switch(r.kind){case"Bytes":return`you have written all that you may in\
 this group, and have room in ${r.retry_after_s} s`;case"Length":return`you may write at most ${r.bytes_max} bytes at once in this group`;case"Circles":return`you own as many circles as you may in thi\
s group, which is ${r.most}`;case"Registrations":return`your address has registered too often, and may again in ${r.retry_after_s} s`}}var Ar=class extends Fe{quota;name="OverQuota";constructor(e){super(
{kind:"OverQuota",value:e}),this.quota=e,this.message=kw(e)}},Mt=class extends Error{version;name="Incompatible";constructor(e){super(`the server speaks wire version ${e}, and this program version ${Os}\
; `+(e<Os?"its operator must upgrade it":"upgrade this program, or reload this page")),this.version=e}},Ew=/^format version (\d{1,3}) is not supported; this release speaks version (?!\1\b)(\d{1,3})(;|$)/;
function rs(r){if(r.kind==="Blocked")return new Zt(r.value);if(r.kind==="OverQuota")return new Ar(r.value);let e=r.kind==="BadRequest"&&Ew.exec(r.value)?.[2];return e?new Mt(Number(e)):new Fe(r)}var Ft=class extends Error{name="\
Full";constructor(){super("the server is full; ask its operator for more room")}},gt=class extends Error{name="Stopped";constructor(){super("the group is stopped: its authority was restored from a bac\
kup or lost two disks, and may lack part of its history, so trying again will not help until it is reopened; ask its operator or its owner")}},kt=class extends Error{entries;name="OutcomeUnknown";constructor(e,t){
super("the write may or may not have been saved",{cause:t}),this.entries=e}},bn=class extends Error{name="PartlyDone";constructor(e){super(`only a part was done: ${e.message}`,{cause:e})}},Be=class extends Error{evidence;name="\
Forked";constructor(e){super("the group has been shown with two different histories; tell its owner"),this.evidence=e}},Gr=class extends Error{evidence;name="OtherBranch";constructor(e){let t=e?"an au\
thority signed two branches of the group's chain":"the group's chain has two branches";super(`${t}, and the server is on the other; ask for a new link`),this.evidence=e}},ts=class extends Error{name="\
Withheld";constructor(){super("the server held back commits that the group's authority had signed")}};function Yt(r){return r.map(({cause:e})=>e)}function rt(r,e){return r instanceof Fe&&r.problem.kind===
e}function Vi(r){let[e]=Yt(r),t=n=>[Le,ts,Gr].some(s=>n instanceof s)||n instanceof J&&n.refusal==="WrongHome";return Yt(r).some(t)?"Lied":e instanceof Fe&&e.problem.kind==="Busy"?{Busy:e.problem.retry_after_ms}:
e instanceof ur||rt(e,"UnknownGroup")?"Behind":e instanceof Mt||e instanceof Fe&&!rt(e,"Unavailable")?"Declined":r.some(n=>n instanceof tt&&n.wasHeard)?"Unavailable":"Unreachable"}function Gi(r,e=[]){
return Yt(e).some(n=>rt(n,"Stopped"))?new gt:Yt(e).some(n=>rt(n,"Full"))?new Ft:Yt(e).find(n=>n instanceof Zt||n instanceof Ar)??jf(r)??new ne(r)}function jf(r){let e=Yt(r).filter(t=>!rt(t,"UnknownGro\
up"));return e.every(t=>t instanceof Mt)?e.at(-1):void 0}var ed=2n**40n-1n;function xe(r){return r&ed}function Ce(r,e){return(BigInt(r.loss)<<40n)+e}var qf=r=>r-xe(r),Qh=r=>r.every((e,t)=>e>(r[t-1]??-1n)),vn=class r{losses;base;static PLAIN=new r([],0n);constructor(e,t){
this.losses=e,this.base=t}fits(e){return Qh([...this.losses.map(qf),this.base])&&Qh([0n,...this.losses.map(xe),e])}runs(){let e=[...this.losses,this.base+ed];return e.map((t,n)=>({start:qf(t)+xe(e[n-1]??
0n),end:t}))}position(e){return qf(this.losses.find(t=>e<xe(t))??this.base)+e}index(e){let t=this.runs().find(({end:n})=>e<n);return t?xe(e>t.start?e:t.start):e}has(e){return this.runs().some(({start:t,
end:n})=>t<=e&&e<n)}survivors({start:e,end:t}){return this.runs().map(n=>({start:n.start>e?n.start:e,end:n.end<t?n.end:t})).filter(n=>n.start<n.end)}renumbered(e){return this.position(this.index(e))}keptBefore(e){
return this.survivors({start:0n,end:e}).at(-1)?.end??0n}parting(e){return[0n,...this.losses,...e.losses].map(xe).sort((n,s)=>Number(n-s)).find(n=>this.position(n)!==e.position(n))??null}};function Kf(r){if(r.kind==="Create")return[r.name,r.profile.name];if(r.kind==="Join")return[r.profile.name];if(r.kind==="SetProfile")return[r.value.name];if(r.kind==="SetName")return[r.value];let e=r.
kind==="Set"?r.value:null;return e?.kind==="Name"||e?.kind==="Topic"?[e.value]:[]}function Sw(r,[e="",t=""]){if(r.kind==="Create")return{...r,name:e,profile:{...r.profile,name:t}};if(r.kind==="Join")return{
...r,profile:{...r.profile,name:e}};if(r.kind==="SetProfile")return{...r,value:{...r.value,name:e}};if(r.kind==="SetName")return{...r,value:e};let n=r.kind==="Set"?r.value:null;return n?.kind==="Name"||
n?.kind==="Topic"?{kind:"Set",value:{...n,value:e}}:r}function td(r){return Kf(r).map(e=>e?{kind:"Salt",value:Vt(16)}:null)}var Wf=r=>r?.kind==="Hash";function Qs({annex:r}){return r.covers.some(Wf)}function rd(r){
let[{covers:e},t]=[r.annex,Qs(r)],n=r.version>=ut?Kf(r.content):[],s=(o,i)=>n[i]===""===(!o||t)&&(!o||Wf(o)===t);return n.length===e.length&&e.every(s)}function nd(r,e){return e.kind==="Salt"?["",{kind:"\
Hash",value:E.text([e.value,r])}]:[r,e]}function sd(r){if(!r.annex.covers.some(Boolean))return r;let[e,t]=[Kf(r.content),[...r.annex.covers]];return e.forEach((n,s)=>{t[s]&&([e[s],t[s]]=nd(n,t[s]))}),
{...r,content:Sw(r.content,e),annex:{...r.annex,covers:t}}}function $f(r,e){if(!e)return[r,null];let[t,n]=nd(r,e.cover);return[t,{...e,cover:n}]}function eo(r){let[e,t]=$f(r.profile.name,r.naming);return{
...r,profile:{...r.profile,name:e},naming:t}}function Xi(r){let[e,t]=$f(r.name,r.namings[0]),[n,s]=$f(r.topic,r.namings[1]);return E.settings({...r,name:e,topic:n,namings:[t,s]})}function Xr(...r){return!r.
some(e=>Wf(e?.cover))}function zf(r,e){return r.kind==="Retract"?xe(r.position)===e:r.kind==="Purge"&&r.ranges.some(({start:t,end:n})=>xe(t)===e&&n===t+1n)}function Jt(r,e,t){let n=t.content.kind==="Create"&&e!==r;return E.entry({...sd(t),group:r,stream:n?Te:e})}function kn(r,e){let t=E.circle(Jt(r,Te,e));return e.version<ut||e.content.kind!=="Create"?t:
Xf(t,e.content.history)}function ns(r,{stream:e,entry:t}){return E.signedEntry([Jt(r,e,t),t.signature])}function hr(r){return E.author([r.author,E.salt(r.salt)])}var Yi=2**32-1;function Yr({kind:r}){return[
"Join","Accept","Leave","SetProfile","SetName","SetHome"].includes(r)}function Aw(r){return Yr(r)?+(r.kind!=="Join"&&r.kind!=="Accept"):null}function En(r){return r.kind==="Set"&&r.value.kind==="Histo\
ry"&&r.value.value==="SinceJoin"}function id(r){return Vt(8)+We(oe(N,r))}function ad({version:r,content:e,salt:t}){return r>=ut&&En(e)?Ge(N,De(t.slice(16))):0n}function Zi(r,e,t,n,s,o={...Ls,turn:Aw(n)},i=Vt(
16)){let a={version:Dn,author:r.public,salt:i,deadline:s,content:n,annex:{...o,covers:td(n)}};return{stream:t,entry:{...a,signature:r.sign(Jt(e,t,a))}}}function Ji({kind:r}){return r==="Message"||r===
"Seal"?r:r==="Retract"||r==="Purge"||r==="Expire"?"Purge":"State"}function to({kind:r}){return["Removal","Expire","Seal","HandoffAborted","Upgrade","Close","Home","Loss","Certify","Standby"].includes(
r)}function cd(r){return r.kind==="SetProfile"?r.value.home:r.kind==="SetHome"?r.value:r.kind==="Create"||r.kind==="Join"?r.profile.home:null}function Gf(r){return r.content.kind==="Close"?r.content.value.
user:ss(r)}function ss({author:r,content:e}){return e.kind==="Leave"?r:e.kind==="Kick"||e.kind==="Ban"||e.kind==="Removal"?e.user:null}function Ow({version:r,content:e,annex:t}){let{kind:n}=e;return t.
turn!==null!==(r>=ut&&Yr(e))||r<ut&&["Home","SetName","SetHome","Loss","Certify","PauseInvite","RateInvite","Standby"].includes(n)||r<ut&&n==="Set"&&e.value.kind==="Rule"?!1:!(r===Nr?["Upgrade","Offer",
"Accept","Decline","Close"]:["Add"]).includes(n)}function Mw({version:r,content:e,annex:{signer:t}}){return t.kind==="First"?!0:r<ut||to(e)?!1:t.kind==="Certified"?t.value.number>0:e.kind==="Create"||
e.kind==="Join"}function od(r){return r.length>0&&r.every(({start:e,end:t},n)=>e<t&&e>=(r[n-1]?.end??0n))}function fd(r,e,t){let{content:n,deadline:s}=e;if(!Ow(e)||!rd(e)||!Mw(e)||!Zn(n,e.version)||s<
t.time||s>t.time+A.deadlineS)return!1;if(n.kind==="Purge"){let o=n.ranges.map(({start:i,end:a})=>({start:xe(i),end:xe(a)}));return od(n.ranges)&&od(o)}return n.kind==="Create"?t.position===0n&&(t.stream===
r||t.stream===kn(r,e)):n.kind!=="Add"||t.stream!==r}var Vf="676833";function Xf(r,e){return`${r.slice(0,-8)}${Vf}${e==="Full"?"01":"00"}`}function ld(r){return r.endsWith(`${Vf}00`)?"SinceJoin":r.endsWith(
`${Vf}01`)?"Full":null}var Tw=8;function Qi(r){return r.kind==="Loss"&&r.value.order===null}function ro(r){return r.kind==="Loss"&&r.value.order?.value.overrules||null}function ud(r,e){if(w(e.kind!=="Genesis","Chain.Link"),
e.kind==="Handoff")return Rw(r,e);if(e.kind==="Loss")return _w(r,e);if(e.kind==="Amendment")return Lw(r,e);let[{change:t,witness:n},{provisions:s,current:o}]=[e,r],{owner:i}=t.value,a=()=>vt(s.owner_key,
E.ownerChange,t)&&Ot(o.key,E.witness(t),n);return{named:t.value,holds:a,owner:i,provisions:{...s,owner_key:i}}}function Rw({provisions:r,tenures:e,current:t},{succession:n,release:s}){let{order:o,key:i}=n.
value,{server:a,tenure:c}=o.value;w(c===e.length,"Chain.Link");let f=()=>vt(r.owner_key,E.order,o)&&vt(a,E.succession,n)&&Ot(t.key,E.release(n),s),l=r.standby===a?null:r.standby,u={server:a,key:i,loss:t.
loss,copied:null};return{named:o.value,holds:f,begins:u,provisions:{...r,standby:l}}}function _w({group:r,last:e,lastStrong:t,owner:n,provisions:s,tenures:o,current:i},a){let{tenure:c,server:f,key:l,number:u,
copied:h,order:d,entrustment:m}=a.value,g=ro(a),{owner_key:p}=g??s;if(w(c===o.length&&u>i.loss&&u<=i.loss+Tw,"Chain.Link"),d){let T=E.lossOrder({version:ir,group:r,after:t,server:f,overrules:null}),v=m!==
null||s.standby===f||o.some(D=>D.server===f);w(v&&E.lossOrder({...d.value,overrules:null})===T,"Chain.Link")}else w(s.has_standing_order&&!s.standby&&i.server===f,"Chain.Link");let x={version:ir,group:r,
previous:e,tenure:c,server:f},y=()=>vt(f,E.loss,a)&&(!d||vt(p,E.lossOrder,d))&&(m===null||Ot(i.key,E.entrustment(x),m)),b={server:f,key:l,loss:u,copied:h},k=s.has_standing_order&&(g?.has_standing_order??
!0);return{named:a.value,holds:y,begins:b,owner:g?.owner??n,provisions:{owner_key:p,has_standing_order:k,standby:null}}}function Lw({provisions:r,current:e},{amendment:t,consent:n,witness:s}){let{change:o}=t.
value,i=o.kind==="Standby"?o.value:null;w(i===null==(n===null),"Chain.Link");let a=()=>vt(r.owner_key,E.amendment,t)&&Ot(e.key,E.amendmentWitness([t,n]),s)&&(i===null||n===null||Ot(i,E.consent(t),n)),
c={StandingOrder:"has_standing_order",Standby:"standby",OwnerKey:"owner_key"}[o.kind];return{named:t.value,holds:a,provisions:{...r,[c]:o.value}}}function hd(r){return r}var Yf=2,os=class r{group;records;owner;provisions;tenures;current;hashes;constructor(e,t,n,s,o,i,a){this.group=e,this.records=t,this.owner=n,this.provisions=s,this.tenures=o,this.current=i,this.hashes=
a}static verify(e,t){w(t.length<=A.records,"Chain.TooLong");let[n,...s]=t;w(n?.kind==="Genesis"&&E.record(n)===e,"Chain.Genesis");let{charter:o,key:i,signature:a}=n,{version:c,owner:f,server:l}=o.value,
u={owner_key:f,has_standing_order:c===Yf,standby:null};w(c===ir||u.has_standing_order,"Chain.Version");let h={number:0,server:l,key:i,owner:f,record:e,loss:0,copied:null};return new r(e,[n],f,u,[h],h,
[e]).extend(s,[()=>vt(f,E.charter,o)&&Ot(l,E.founding([o,i]),a)])}static merge(e,t,{skipped:n,records:s}){return w(n<=(t?.records.length??0),"Chain.Link"),t?(w(n+s.length<=A.records,"Chain.TooLong"),w(
t.fork({skipped:n,records:s})===null,"Chain.Conflict"),t.extend(s.slice(t.records.length-n),[])):r.verify(e,s)}get last(){return this.hashes.at(-1)??this.group}has(e){return this.hashes.includes(e)}continues(e){
return this.tenures.findLast(t=>t.record===e)?.loss===this.current.loss}followedBy(e){try{return r.merge(this.group,this,{skipped:this.records.length,records:e})}catch(t){if(t instanceof Le)return null;
throw t}}rival(e){let t=this.fork(e);if(!t)return null;let n=e.records.slice(t-e.skipped),[s,o]=[this.records[t],n[0]],i=this.upTo(t),a=i.followedBy(n);if(!a||!s||!o)return null;if(s.kind==="Loss"||o.
kind==="Loss")return{chain:a,signer:i.current,evidence:null};let c=oe(jr,{kind:"Branches",group:this.group,records:i.records,first:s,second:o});return{chain:a,signer:i.current,evidence:c}}contest(e){let t=this.
hashes.findIndex((i,a)=>i!==(e.hashes[a]??i));if(t<0)return e.records.length>this.records.length?"Longer":"Known";let[n,s]=[this,e].map(i=>i.records.slice(t).every(Qi));if(!n&&e.overrules(this,t))return"\
Wins";if(!n)return s||this.overrules(e,t)?"Loses":"Undecided";let o=e.current.loss-this.current.loss;return!s||o>0||o===0&&e.last>this.last?"Wins":"Loses"}get lastStrong(){return this.hashes[this.records.
map(Qi).lastIndexOf(!1)]??this.group}overrules(e,t){let{lastStrong:n}=e;return dd(this.records.slice(t)).some(s=>E.record(s)===n)}admitsOverruling(e){if(this.records.reduce((n,s)=>n+(ro(s)?.records.length??
0),e.records.length)>A.overruledBytes||e.shared===0)return!1;try{let n=pd(e);if(this.fork({skipped:e.shared,records:n})!==e.shared)return!1;let s=this.upTo(e.shared).extend(n,[]);return s.records.length<=
A.records&&s.owner===e.owner&&s.provisions.owner_key===e.owner_key&&s.provisions.has_standing_order===e.has_standing_order&&(this.records.slice(e.shared).every(Qi)||this.provisions.owner_key===e.owner_key)}catch(n){
if(n instanceof Le)return!1;throw n}}fork({skipped:e,records:t}){let n=this.hashes.slice(e,e+t.length),s=t.slice(0,n.length).findIndex((o,i)=>E.record(o)!==n[i]);return s<0?null:e+s}upTo(e){let t=r.verify(
this.group,this.records.slice(0,1));return this.records.slice(1,e).reduce((n,s)=>n.link(s,[]),t)}extend(e,t){let n=e.reduce((s,o)=>{let i=ro(o);return w(!i||s.admitsOverruling(i),"Chain.Link"),s.link(
o,t)},this);return w(t.every(s=>s()),"Chain.Signature"),n}link(e,t){let{named:n,holds:s,begins:o,owner:i=this.owner,provisions:a}=ud(this,e);w(n.group===this.group&&n.previous===this.last,"Chain.Link"),
w(n.version===ir,"Chain.Version"),t.push(s);let c=E.record(e),f=o?{...o,number:this.tenures.length,owner:i,record:c}:this.current,l=o?[...this.tenures,f]:this.tenures,[u,h]=[[...this.records,e],[...this.
hashes,c]];return new r(this.group,u,i,a,l,f,h)}};function dd(r){return r.flatMap(t=>ro(t)??[]).map(pd).flatMap(t=>[...t,...dd(t)])}function pd(r){return Ge(R(mt),r.records)}function md(r){let{hint:e,
name:t,web:n}=r.value;return Xt(e)&&Xe(t,A.labelBytes)&&Xe(n??"",A.addressBytes)&&vt(e.server,E.card,r)?r:null}function Iw(r){if(!(r instanceof ne&&Yt(r.errors).some(e=>rt(e,"Unavailable"))))throw r;return{kind:"Problem",value:{kind:"Busy",retry_after_ms:0}}}async function wt(r,e,t,n){let s="no answer",o=async a=>{
for(let c=1;;c++){let f=await r.call(e,{signal:a}).then(({first:l})=>l,Iw);if(f.kind===t)return f;if(s=f.kind==="Problem"?rs(f.value):new Le("Shape"),f.kind!=="Problem"||f.value.kind!=="Busy")return null;
await Dt(Math.min(f.value.retry_after_ms,xn)+Vr(c),a)}},i=await pt(a=>[o(a)],n,ce());if(i)return i;throw s instanceof Fe||s instanceof Mt?s:new ne([new tt(r.addresses.join(),s)])}function gd({key:r},e,t){oe(Ms,t);let n=Xf(Vt(16),t);return r.first.signed(E.charter,{version:Yf,owner:r.public,server:e,salt:n})}async function wd({links:r,timeLimitMs:e},t,n){let s=r.to(t.server,[t]),
{value:o}=await wt(s,{kind:"Found",value:n},"Chain",e),[i]=o.records;return w(i?.kind==="Genesis","Shape"),w(E.charter(i.charter.value)===E.charter(n.value),"OtherRequest"),{id:E.record(i),part:o}}var yd=M({stream:Hr(8),next:N,time:_});function xd(...r){let e=r.flat().sort((n,s)=>Number(n.next-s.next)||n.time-s.time);return[...new Map(e.map(n=>[n.stream,n])).values()].sort((n,s)=>s.time-n.time||
(n.stream<s.stream?-1:1))}var ea=2n**64n-1n;function Or(r){return{kind:"Before",end:ea,count:r}}function bd(r){return{kind:"MessagesBefore",start:0n,end:ea,count:r}}function no({kind:r}){return r==="From"||r==="MessagesFrom"}function so({
kind:r}){return r==="MessagesFrom"||r==="MessagesBefore"}function Zf(r,e){let t="start"in r?{...r,start:e(r.start)}:r;return"end"in t?{...t,end:e(t.end)}:t}function is(r,e,t){let n=a=>a<e?e:a>t?t:a,[s,
o]=[Zf(r,n),BigInt(Math.min(r.count,A.slots))];if(s.kind==="From")return{start:s.start,end:n(s.start+o)};if(s.kind==="Before")return{start:n(s.end-o),end:s.end};let i=no(r)?s.start:s.end;return o===0n||
s.end<s.start?{start:i,end:i}:s}function vd(r,e,t){let n=Math.min(r.count,A.slots);return e-t>=n+A.pageOthers?0:Math.max(n-t,0)}function ta(r){return 1n<<BigInt(r)}function kd({level:r,start:e}){return e+ta(r)}function Bw(r,e){let t=[];for(let n=r;n<e;){let s=0;for(;n%ta(s+1)===0n&&n+ta(s+1)<=e;)s++;t.push({level:s,start:n}),n+=
ta(s)}return t}var dr=class r{peaks;static EMPTY=new r([]);constructor(e){this.peaks=e}get size(){let e=this.peaks.at(-1);return e?kd(e):0n}root(){let e=Te;for(let t of this.peaks)e=t.root??=E.treeRoot(
[e,t.hash]);return e}push(e,t=0){let n=[...this.peaks],s={level:t,start:this.size,hash:e};for(let o=n.at(-1);o?.level===s.level;o=n.at(-1))n.pop(),s={level:o.level+1,start:o.start,hash:E.treeNode([o.hash,
s.hash])};return new r([...n,s])}fill(e,t){if(e<this.size||e>=1n<<53n)return null;let n=Bw(this.size,e);return n.length!==t.length?null:t.reduce((s,o,i)=>s.push(o,n[i]?.level),this)}descendsFrom(e,t){
let n=this.peaks.map(kd).find(o=>o>=e.size);return(n===void 0?null:e.fill(n,t))?.peaks.every((o,i)=>o.hash===this.peaks[i]?.hash)??!1}};function Ed(r,e,{position:t,peaks:n,...s}){let o=dr.EMPTY.fill(t,n);return w(o,"Link.Peaks"),{group:r,stream:e,tree:o,...s}}function oo(r){return{stream:r.stream,position:r.tree.size-1n,id:r.previous}}
function Et(r){return{stream:r.stream,position:r.position,id:E.commit(r)}}function pr(r,e){return r.stream===e?.stream&&r.position===e.position&&r.id===e.id}function Sn(r){return r.tenure+(r.class==="\
Seal"?1:0)}function Sd(r,e,t,n){let{stream:s,messages:o,time:i}=e,a=E.commit(e);return{group:r,stream:s,tree:t.push(a),previous:a,roots:n,messages:o,tenure:Sn(e),time:i}}function Jf(r,e,t,n){return w(
t?.size===e.position&&t.root()===e.tree,"Link.Peaks"),w(E.state(n)===e.state,"Link.Roots"),Sd(r,e,t,n)}function Ad(r,{positions:e,subtrees:t,last:n,changes:s}){let o=e.start===r.tree.size?r.tree.fill(
e.end-1n,t):null;w(o,"Link.Peaks");let i=s.reduce(Md,r.roots);return n.kind==="Id"?{...r,tree:o.push(n.value),previous:n.value,roots:i}:(w(n.value.time>=r.time,"Link.Time"),Jf(r.group,n.value,o,i))}function Od(r,e){
w(e.time>=r.time,"Link.Time");let{group:t,stream:n,tree:s}=r,o=e.kind!=="Withheld";w(!o||Qs(e.entry)===(e.kind==="Stripped"),"Link.Text");let i=o?Ji(e.entry.content):"Message",a=i==="Message"||i==="Pu\
rge",c=o?e.changes:[];w(i!=="Message"||c.length===0,"Link.Roots");let f=Hw(r.roots,c),l={stream:n,position:s.size,previous:r.previous,tree:s.root(),tenure:o&&e.entry.content.kind==="Loss"?e.entry.content.
tenure:r.tenure,time:e.time,class:i,messages:r.messages+(a&&r.messages<2n**64n-1n?1n:0n),state:E.state(f),author:o?hr(e.entry):e.author,entry:o?ns(t,{stream:n,entry:e.entry}):e.entry};return{header:l,
tip:Sd(t,l,s,f)}}var Cw=["Settings","Roster","Bans","Invites"];function Hw(r,e){let t=r,n=-1;for(let s of e){let o=Cw.indexOf(s.kind),i=Md(t,s);w(o>n&&E.state(i)!==E.state(t),"Link.Roots"),[t,n]=[i,o]}
return t}function Md(r,e){switch(e.kind){case"Settings":return{...r,settings:e.value};case"Roster":return{...r,roster:e.root,members:e.members};case"Bans":return{...r,bans:e.value};case"Invites":return{
...r,invites:e.value}}}function ra(r,e,t=E.statement){let n=r.tenures[e.value.tenure];return w(n,"Tenure"),w(e.value.group===r.group&&vt(n.key,t,e),"Signature"),e}function na(r,e){let t=r.tenures[e.value.tenure]?.key,n=t&&e.
value.heads.length>1&&vt(t,E.flatStatement,e);return ra(r,e,n?E.flatStatement:E.statement)}function Mr(r,e,t){w(t.value.tenure===r.current.number,"Tenure");let n=ra(r,t);return w(n.value.request===e,"\
OtherRequest"),n}function Td(r,e,t){w(t.kind==="Verdicts","Shape");let n=Mr(r,E.submit(e),t.value),{verdicts:s}=n.value;w(s.length===e.entries.length,"Shape");let o=e.entries.map((i,a)=>{let c=s[a];if(c?.
kind==="Refused")return Fr(c.value);w(c?.kind==="Committed","Shape");let f=c.value;w(f.stream===i.stream&&f.entry===ns(r.group,i),"Receipt"),w(f.class===Ji(i.entry.content)&&f.author===hr(i.entry),"Re\
ceipt");let l=r.tenures[f.tenure];return w(l,"Receipt"),{...Et(f),position:Ce(l,f.position)}});return{statement:n,results:o}}function Zr(r,e,t){w(t.kind==="Verdicts","Shape");let n=Mr(r,E.ask(e),t.value),
{heads:s,verdicts:o}=n.value;return w(s.length===0&&o.length===1,"Shape"),{statement:n,verdict:o[0]}}function sa(r,e,t){let{statement:n,verdict:s}=Zr(r,e,t);return w(s?.kind==="Refused"||s?.kind==="Ha\
ndoff","Shape"),{statement:n,verdict:s}}function as(r,e,t){w(t.kind==="Verdicts","Shape");let n=Mr(r,E.ask(e),t.value);return w(n.value.verdicts.length===0,"Shape"),{statement:n}}function Qt({value:r}){
let e=r.verdicts.flatMap(t=>t.kind==="Committed"?[Et(t.value)]:[]);return[...r.heads,...e]}function Rd(r,e,t){let[{operation:n},{statement:s,verdict:o}]=[e,Zr(r,e,t)];w(n.kind==="Own"&&o?.kind==="Own","Shape");let[i,a]=[o.value,n.from+BigInt(A.ownSlots)];return w(i.every(([c],f)=>c>(i[f-1]?.[0]??
n.from-1n)&&c<a),"Shape"),{statement:s,own:i}}function Qf({reader:r,requester:e},t){return[...r.heads.values(),...e.ledger.receipts.all()].filter(s=>s.tenure>t)}function _d(r,e,t){let{directory:n,reader:s}=r,o=n.chain?.rival(e),i=o&&n.chain?.contest(
o.chain);if(i==="Loses")return;if(!o||i==="Wins")return void n.learn(e);if(n.evidence=o.evidence,!t)return;let a=o.evidence?Qf(r,o.signer.number):[];n.take(o.chain,e.card);for(let c of a)s.giveUp(c,0n);
if(a.length>0)throw new Be(o.evidence)}var el=M({commits:N,messages:N});function io(r){return{...r,isLeft:!0}}function Jr(r){return{commits:r,messages:r}}function Id(r,e,t,n,s){let o=i=>s.reduce((a,{position:c})=>xe(c)===xe(a)?c+1n:a,i);switch(e){case"\
Full":return{commits:n,messages:cs(n,r.messages)};case"Messages":return{commits:r.commits<r.messages?r.commits:o(t),messages:n};case"Heads":{let i=o(r.commits);return{commits:i,messages:cs(i,o(r.messages))}}}}
function Bd(r,e){return e&&r!=="Full"?"Messages":"Full"}function Cd(r,e,t,n){return n?t<e.messages&&!(r.commits<=t&&t<r.messages):t<e.commits}function tl({commits:r,messages:e},t){return{commits:St(r,
t),messages:St(e,t)}}function rl({commits:r,messages:e},t){return{commits:cs(r,t),messages:cs(e,t)}}function ao(r,e){return r&&{...r,...tl(r,e)}}function Hd(r,e){return r&&{...r,commits:e.renumbered(r.
commits),messages:e.renumbered(r.messages)}}function nl(r,e,t){return Ld(e,r)?t:Ld(t,r)||Nw(e,r)?e:Uw(e,t)}function Ld(r,e){return r?.commits===e?.commits&&r?.messages===e?.messages&&r?.isLeft===e?.isLeft}
function Nw(r,e){return!r||!e?e!==void 0&&!e.isLeft:r.commits<e.commits||r.messages<e.messages}function Uw(r,e){if(!r||!e)return r??e;let t={commits:cs(r.commits,e.commits),messages:cs(r.messages,e.messages)};
return[r,e].some(n=>n.isLeft&&n.messages===t.messages)?io(t):t}function St(r,e){return r<e?r:e}function cs(r,e){return r>e?r:e}var Pw=1024,co=class{streams=new Map;left=new Map;get isResumed(){return this.streams.size+this.left.size>0}get count(){return this.streams.size}get(e){return this.streams.get(e)}progress(e){return this.
streams.get(e)??this.left.get(e)}set(e,t){if(t===this.progress(e)||(this.left.delete(e),t&&!t.isLeft?this.streams.set(e,t):this.streams.delete(e),!t?.isLeft))return;this.left.set(e,t);let[n]=this.left.
keys();n&&this.left.size>Pw&&this.left.delete(n)}rewind(e,t){this.set(e,ao(this.progress(e),t))}saved(){return{cursors:[...this.streams],left:[...this.left]}}},sl=class extends co{kept;bases=new Map;handling=null;constructor(e){
super(),this.kept=e;let t=e.saved();for(let[n,s]of[...t.left,...t.cursors])this.set(n,s)}move(e,t){this.bases.has(e)||this.bases.set(e,this.progress(e)),this.set(e,t)}confirm(){let{bases:e,handling:t,
kept:n}=this;for(let[s,o]of e){let i=t?.stream===s,a=i?ao(this.progress(s),t.position):this.progress(s);n.set(s,nl(o,n.progress(s),a)),i?e.set(s,a):e.delete(s)}}rewind(e,t){super.rewind(e,t),this.bases.
has(e)&&this.bases.set(e,ao(this.bases.get(e),t))}},fs=class{kept=new co;session=null;isCleared=!1;rewinds=new Map;openSession(){return this.confirm(),this.isCleared=!1,this.session=new sl(this.kept),
this.session}confirm(){this.session?.confirm()}clear(){[this.kept,this.isCleared]=[new co,!0]}rewind(e,t){this.rewinds.set(e,St(t,this.rewinds.get(e)??t));for(let n of[this.kept,this.session])n?.rewind(
e,t)}merge(e){if(this.isCleared)return;let{kept:t}=this;for(let[n,s]of[...e.left.map(([o,i])=>[o,io(i)]),...e.cursors]){let o=this.rewinds.get(n);t.set(n,nl(void 0,t.progress(n),o===void 0?s:ao(s,o)))}}saved(){
return{...this.kept.saved(),isResumed:this.kept.isResumed}}};var Nd="/v1/client",oa=class extends Error{};function Dw(r){let{value:e,additions:t}=gu(Mu,r),n=t.get(ci);try{return n?{...e,staples:Ge(Iu,n)}:e}catch{return e}}async function*Ud(r,e){let t=[],n=0,s=null;
for await(let o of r){if(e?.(o.length),t.push(o),n+=o.length,n<(s??4))continue;let i=new Bt(Fw(t,n));for(;i.left>=(s??4);)s===null?(s=i.number(4),w(s<=A.frameBytes,"Malformed")):(yield Dw(i.take(s)),s=
null);n=i.left,t=[i.take(n)]}if(s!==null||n>0)throw new Error("the response ended inside a frame")}function Fw(r,e){let t=new Uint8Array(e),n=0;for(let s of r)t.set(s,n),n+=s.length;return t}var ol={first:350,margin:100,page:1e4},An=A.statusPeriodMs*1.5,ia=class{rtt=null;lastBytes=new Map;open=new Set;timeoutMs(e="live"){return e==="history"?ol.page-An:this.rtt?this.rtt.smoothed+Math.max(
this.rtt.variation*4,ol.margin):ol.first}sample(e){let t=Math.min(e,this.timeoutMs()*2),{smoothed:n,variation:s}=this.rtt??{smoothed:t,variation:t*2/3};this.rtt={smoothed:(n*7+t)/8,variation:(s*3+Math.
abs(n-t))/4}}},aa=class{path;dueAt;own=new AbortController;address;outcome;isLate=!1;byteBefore;constructor(e,t,n,s,o){this.path=e,this.dueAt=o;let{own:i}=this;this.address=n.address,this.byteBefore=e.
lastBytes.get(n.address),e.open.add(this),i.signal.addEventListener("abort",()=>e.open.delete(this)),s.signal.addEventListener("abort",()=>i.abort(s.signal.reason),{signal:i.signal}),this.outcome=this.
run(t,{...n,signal:i.signal},s)}get heardAt(){let e=this.path.lastBytes.get(this.address);return e&&e!==this.byteBefore?e.at:-1/0}async run(e,t,{heard:n,isInterim:s}){let[{path:o,address:i},a]=[this,performance.
now()],c=u=>{o.sample(u),this.dueAt=Math.max(this.dueAt,performance.now()+2*u+A.firstStatusMs)},[f,l]=[0,!1];try{let u=Ud(e.call({...t,connected:c}),d=>{f++===0&&t.lane==="live"&&o.sample(performance.
now()-a),o.lastBytes.set(i,{at:performance.now()}),l||n?.(d)}),h=async(d,m,g)=>{let p=performance.now()+d+An-A.statusPeriodMs,x=()=>Math.max(p,this.heardAt+An),y=async k=>{for(let T=-1;T!==f;await g(k))
await pt(v=>[Wi(x,()=>o.timeoutMs(),v),m(v)],1/0,k),T=f},b=await pt(k=>[u.next(),y(k)],1/0,t.signal);if(!b)throw new Error("the tail fell silent");return b.value??null};for(;;){let{value:d}=await u.next();
if(t.signal.throwIfAborted(),!d)throw new Error("the response had no answer");if(d.kind==="Problem"&&d.value.kind==="Unavailable")throw rs(d.value);if(l=!s?.(d,i)&&d.kind!=="Status",l)return{address:i,
first:d,next:h}}}catch(u){return this.own.abort(),new tt(i,u,f>0)}}};var Pd={bytesPerSecond:16e3,mostSeconds:4},jw=256,ls=class extends Error{},ca=class{transport;hasHome;links=new Map;constructor(e,t){this.transport=e,this.hasHome=t}to(e,t){let n=t.filter(a=>a.server===
e),s=[...new Set(n.flatMap(a=>this.transport.addresses(a)))],o=`${e}@${s}`;this.links.size>=jw&&!this.links.has(o)&&this.links.clear();let i=this.links.get(o)??new fo(this.transport,e,s,this.hasHome);
return this.links.set(o,i),i}},fo=class r{transport;server;addresses;isCrowded;path=new ia;preferred;constructor(e,t,n,s=!1){this.transport=e,this.server=t,this.addresses=n,this.isCrowded=s,this.preferred=
Math.floor(Math.random()*n.length)}at(e){return new r(this.transport,this.server,[e])}avoid(e){this.addresses[this.preferred]===e&&(this.preferred=(this.preferred+1)%this.addresses.length)}disconnect(e=this.
addresses){for(let t of e)this.transport.disconnect?.(this.server,t)}async call(e,t){let n=t.wanted?[oe(we(lt,ot),[ci,oe(Lu,t.wanted)])]:[],s=_t(Uint8Array.of(Os),oe(Ru,e),...n),o=new Set,i=async a=>{
for(let c=performance.now()+Dd(s);;c=performance.now())await this.untilSilent(o,()=>c+An,t,a),t.silent?.()};try{return await pt(c=>[this.ask(s,o,t,c),i(c)],1/0,t.signal)}finally{for(let a of o)a.own.abort(),
t.isErrand&&a.heardAt<0&&this.avoid(a.address)}}async ask(e,t,n,s){let[{path:o,server:i},{lane:a="live",isErrand:c,isUrgent:f}]=[this,n],l=new Map;for(let u=0,h=0;;){let m=[...this.addresses.slice(this.
preferred),...this.addresses.slice(0,this.preferred)].find(y=>!l.has(y)&&![...t].some(({address:b})=>b===y)),g;if(m!==void 0){let y=((o.rtt?A.firstStatusMs:0)+o.timeoutMs())*2**Math.min(u,2),b=c?1/0:this.
isCrowded&&!f||a==="history"?An:y-o.timeoutMs(),k=performance.now()+Dd(e)+b,T=new aa(o,this.transport,{server:i,address:m,lane:a,body:e},n,k);t.add(T),g=T}else if(t.size>0)l.clear(),g={dueAt:performance.
now()+Vr(++h,2*A.statusPeriodMs),isLate:!1};else throw new ne([...l.values()]);let p=y=>this.untilSilent(t,()=>g.dueAt,n,y),x=await pt(y=>[...[...t].map(b=>b.outcome.then(()=>b)),p(y)],1/0,s);if(x){let y=await x.
outcome;if(t.delete(x),!(y instanceof tt))return this.win(y,t);if(this.avoid(x.address),l.set(x.address,y),c&&y.wasHeard||y.cause instanceof oa)throw new ne([...l.values()])}else m!==void 0&&([g.isLate,
u]=[!0,u+1],this.avoid(m))}}untilSilent(e,t,{lane:n},s){let o=({address:a,heardAt:c})=>Math.max(c+An,this.transport.inLineUntil?.(this.server,a)??0);return Wi(()=>Math.max(t(),...[...e].map(o)),()=>this.
path.timeoutMs(n),s)}win(e,t){this.preferred=this.addresses.indexOf(e.address);for(let{own:n,address:s,isLate:o,heardAt:i}of t){n.abort();for(let a of this.path.open)o&&i<0&&a.address===s&&a.own.abort(
new ls);this.disconnect([s])}return e}};function Dd({length:r}){return Math.min(Math.floor(r/Pd.bytesPerSecond),Pd.mostSeconds)*1e3}function fa(r){if(r.kind==="Problem")throw rs(r.value);return r}async function qt(r,e,t,n){
let s="Silent",o=()=>{s="Waiting"};try{return await pt(a=>[r({signal:a,isErrand:!0,heard:o}).then(()=>!0)],e,t)?{outcome:"Answered",errors:[]}:{outcome:s,errors:[new tt(`${n?.addresses}`,"no answer")]}}catch(i){
let a=i instanceof ne?i.errors:[new tt(`${n?.addresses}`,i)];return{outcome:a.some(({cause:f})=>rt(f,"Busy")||rt(f,"Unavailable"))?"Waiting":"Failed",errors:a}}}var Fd=32,qw=200n,Tr=2n**64n-1n,lo=M({stream:S,position:N,id:S,tenure:_}),la=class{streams=new Map;floors=new Map;trees=new Map;superseded=[];of(e){return this.streams.get(e)??[]}all(){return[...this.
streams.values()].flat()}clear(){for(let e of[this.streams,this.floors,this.trees])e.clear()}add(e){if(this.of(e.stream).some(({id:n,isOwn:s})=>s&&n===e.id&&!e.isOwn))return;let t=this.of(e.stream).filter(
({id:n})=>n!==e.id);this.streams.set(e.stream,[...t,e].sort((n,s)=>Number(n.position-s.position))),e.position<this.floor(e.stream)&&this.setFloor(e.stream,e.position)}receive(e,t){this.superseded.includes(
t.id)||(this.removeAncestors(e),this.add(t))}removeAncestors({stream:e,position:t,tree:n}){let s=this.trees.get(e);if(!s)return;let o=this.within(e,s.size,t);if(s.size+BigInt(o.length)!==t)return;let i=o.
reduce((a,{id:c})=>a.push(c),s);i.root()===n&&(this.remove(e,a=>o.includes(a)),this.trees.set(e,i),this.superseded=[...this.superseded,...o.map(({id:a})=>a)].slice(-A.entries))}remove(e,t){let n=this.
of(e).filter(s=>!t(s));if(n.length>0)this.streams.set(e,n);else for(let s of[this.streams,this.floors])s.delete(e)}floor(e){return this.floors.get(e)??0n}setFloor(e,t){t===Tr&&this.trees.delete(e),this.
within(e,0n,t).length>0?this.floors.set(e,t):this.floors.delete(e)}hidden(){return[...this.floors].map(([e,t])=>this.within(e,0n,t))}within(e,t,n){return this.of(e).filter(({position:s})=>t<=s&&s<n)}oldestWindow(e,t,n){
let s=this.within(e,t,n).map(({position:a})=>a),[o=0n]=s,i=s.findLast(a=>a<o+qw);return i===void 0?null:{kind:"From",start:o,count:Number(i-o)+1}}};var $w=256,Kw=65536,il=4096,qd=M({record:S,position:N}),Ww=M({place:qd,time:_,addressed:ht,bytes:_}),$d=M({numberings:R(we(S,M({losses:R(N),base:N}))),aside:R(we(qd,lo)),own:R(Ww)});function Kd(r,e){return(r.
current.loss>0||e.current.loss>0)&&!e.continues(r.current.record)}var ua=({addressed:r})=>r.entry.content.kind==="Message",uo=({addressed:r,position:e})=>`${r.stream} ${e}`,us=({addressed:r,place:e})=>uo(
{addressed:r,position:e.position});function zw(r,e){return r.kind==="Purge"?r.ranges.some(({start:t,end:n})=>t<=e&&e<n):r.kind==="Retract"?r.position===e:r.kind==="Expire"&&e<r.before}var ha=class{numberings=new Map;aside=[];own=[];dropped=new Set;numbering(e){
return this.numberings.get(e)??vn.PLAIN}noteOwn(e,t,n,s){this.keep({place:{record:e,position:t},time:n,addressed:s,bytes:oe(ht,s).length})}keep(e){let{stream:t,entry:n}=e.addressed,s=i=>i.place.position!==
e.place.position||i.addressed.stream!==t;this.drop(i=>i.addressed.entry.signature===n.signature&&s(i)),this.own=this.own.filter(s),this.forgetPurged(t,n.content),this.own.push(e);let o=this.own.reduce(
(i,a)=>i+a.bytes,0);for(;this.own.length>$w||o>Kw;)o-=this.own.splice(Math.max(this.own.findIndex(ua),0),1)[0]?.bytes??0}drop(e){for(let t of this.own.filter(e))this.dropped.add(us(t));this.own=this.own.
filter(t=>!e(t));for(let t of[...this.dropped].slice(0,-il))this.dropped.delete(t)}noteJoins(e,t,{streams:n,refusals:s}){for(let o of t.filter((i,a)=>s[a]===null)){let i=n.find(({state:a})=>a.head.stream===
o.stream);i&&this.noteOwn(e.current.record,i.numbering.position(i.member.joined),i.member.joined_at,o)}}notePurges(e){for(let{stream:t,entry:n}of e)n&&this.forgetPurged(t,n.content)}forgetPurged(e,t){
["Purge","Retract","Expire"].includes(t.kind)&&this.drop(n=>ua(n)&&n.addressed.stream===e&&zw(t,n.place.position))}setAside(e,t){for(let n of t){let s=e.tenures[n.tenure];s&&this.aside.push([{record:s.
record,position:Ce(s,n.position)},n])}this.aside=this.aside.slice(-il)}follow(e,t,n){let s=this.aside.filter(([c,f])=>f.stream===t&&jd(c,e,n));s.length>0&&(this.aside=this.aside.filter(c=>!s.includes(
c)));let o=this.numbering(t),i=o.parting(n);n.base>0n?this.numberings.set(t,n):this.numberings.delete(t);let a=i!==null&&n.position(i)-i<=o.base?n.position(i):null;return{survivors:s.map(([,c])=>c),rewind:a}}lost(e){
return this.own.flatMap(({place:n,time:s,addressed:o})=>{if(e.continues(n.record))return[];let i=this.numbering(o.stream),a=!e.has(n.record)||i.base===Ce(e.current,0n),c=e.tenures.slice(e.tenures.findIndex(
({record:l})=>l===n.record)+1);return(a?!jd(n,e,i):c.some(({copied:l})=>l!==null&&l<=s))?[{position:n.position,time:s,addressed:o,isCertain:a}]:[]}).sort((n,s)=>Number(ua(n))-Number(ua(s)))}find(e,t){
return this.lost(e).find(n=>uo(n)===uo(t))}dismiss(e){this.drop(t=>us(t)===uo(e))}replace(e,t){this.own=this.own.map(n=>us(n)===uo(e)?{...n,addressed:t}:n)}saved(){return{numberings:[...this.numberings],
aside:this.aside,own:this.own}}merge({numberings:e,aside:t,own:n}){for(let[a,{losses:c,base:f}]of e)f>this.numbering(a).base&&this.numberings.set(a,new vn(c,f));let s=new Set(this.aside.map(([,{id:a}])=>a));
this.aside=[...this.aside,...t.filter(([,{id:a}])=>!s.has(a))].slice(-il);let o=new Map(this.own.map(a=>[us(a),a.addressed.entry.deadline])),i=a=>a.addressed.entry.deadline>(o.get(us(a))??-1);for(let a of n)
i(a)&&!this.dropped.has(us(a))&&this.keep(a);this.own.sort((a,c)=>a.time-c.time)}};function jd({record:r,position:e},t,n){return t.has(r)&&n.has(e)}var Vw=5e3,da=class{user;group;isServedAfter;silences=new Map;chain=null;hints=[];web=null;leastTenure=0;wanted=null;hasChangedBranch=!1;evidence=null;isKnownAtHome=!1;changed=()=>{};breaks=0;crossed=(e,t)=>{};signedLookup=null;constructor(e,t,n=()=>!1){
this.user=e,this.group=t,this.isServedAfter=n}want({tenure:e,last:t=null,web:n=null}){this.web=n,[this.leastTenure,this.wanted]=[e,t&&this.chain?.has(t)?null:t]}follows({tenure:e,last:t}){return this.
tenure>=e&&(!t||t===this.wanted||this.chain?.has(t)===!0)}expect(e,t){this.leastTenure=Math.max(this.leastTenure,e);let n=new Map([...t,...this.hints].map(s=>[al(s),s]));this.hints=[...n.values()].slice(
0,A.hints),this.changed()}get card(){return(this.chain&&this.user.cards.get(this.chain.current.server))??null}get usable(){return this.chain&&!this.wanted&&this.chain.current.number>=this.leastTenure?
this.chain:null}get known(){return{skipped:0,records:this.chain?.records??[],card:this.card}}get tenure(){return Math.max(this.leastTenure,this.chain?.current.number??0)}isRelay(e){return e!==null&&e!==
this.chain?.current.server}get authority(){return this.usable&&this.user.links.to(this.usable.current.server,this.sources())}learn(e,t){let n=this.chain?.rival(e);if(!n)return this.take(this.merged(e),
e.card);let s=this.chain?.contest(n.chain);if(s==="Wins")return this.take(n.chain,e.card);if(s==="Loses")throw new ur;if(this.evidence=n.evidence??this.evidence,(this.wanted&&n.chain.has(this.wanted)||
t===this.chain?.current.server)&&!this.isServedAfter(n.signer.number))return this.take(n.chain,e.card);throw this.wanted&&e.card&&Xt(e.card.value.hint)&&this.expect(0,[e.card.value.hint]),new Gr(n.evidence)}merged(e){
try{return os.merge(this.group,this.chain,e)}catch(t){throw t instanceof Le&&["Chain.Link","Chain.Conflict"].includes(t.failure)&&this.hasChangedBranch?new Error("its chain continues a branch that has\
 been left"):t}}take(e,t){this.hasChangedBranch||=this.chain!==null&&!e.has(this.chain.last);let n=this.card?.value.hint,s=this.chain;this.chain=e,s?.contest(e)==="Wins"&&(this.leastTenure=Math.min(this.
leastTenure,e.current.number)),s&&Kd(s,e)&&(this.breaks++,this.crossed(s,e)),this.wanted&&e.has(this.wanted)&&(this.wanted=null);let{server:o}=e.current;if(n&&n.server!==o&&this.expect(0,[n]),t?.value.
hint.server===o&&t.value.serial>(this.card?.value.serial??-1n)){let i=md(t);i&&this.user.cards.set(o,i)}return this.changed(),e}get savedHints(){let{homeHint:e}=this.user;return!e||this.hints.some(t=>al(
t)===al(e))?this.hints:[...this.hints.slice(0,A.hints-1),e]}sources(){let e=this.card?.value;return e?[{...e.hint,web:e.web},...this.hints]:[...this.hints]}get held(){return{known:this.chain?.records.
length??0,last:this.chain?.last??null}}lookup(e){let{key:t}=this.user,n=[...this.card?[this.card.value.hint]:[],...this.hints].slice(0,A.hints),{group:s,tenure:o}=this,i=this.wanted?{known:0,last:this.
wanted}:this.held,a={user:t.public,home:e,group:s,...i,tenure:o,hints:n,certificate:t.credential},c=E.lookup(a);return this.signedLookup?.digest!==c&&(this.signedLookup={digest:c,lookup:t.signed(E.lookup,
a)}),this.signedLookup.lookup}async locate(){let{home:e}=this.user,t=[];for(let n of[...e?[e]:[],...this.searchLinks()]){let s=await this.askOnce(n);if(s.length===0&&this.usable)return this.usable;t.push(
...s)}throw Gi(t)}searchLinks(){let e=this.user.links.to(Te,[{server:Te,web:this.web}]);return[...this.sourceLinks(),...e.addresses.length>0?[e]:[]]}sourceLinks(){return this.sources().map(t=>this.user.
links.to(t.server,[t])).filter(({addresses:t})=>t.length>0)}async ask(e,t){let n=e===this.user.home?{kind:"Lookup",value:this.lookup(e.server)}:{kind:"Chain",group:this.group,...this.held},s=fa((await e.
call(n,t)).first);if(w(s.kind==="Chain","Shape"),this.learn(s.value,e.server),!this.usable)throw new ur}async askOnce(e){let t=Math.min(Vw,this.user.timeLimitMs),{errors:n}=await qt(({signal:s})=>this.
ask(e,{signal:s}),t,ce(),e);return e!==this.user.home&&e.server!==this.chain?.current.server&&e.disconnect(),n}};function al({server:r,addresses:e}){return`${r}@${e}`}function Wd(r,e,t){let{statement:n,verdict:s}=Zr(r,e,t);return w(e.operation.kind==="Homes"&&s?.kind==="Homes"&&s.homes.every(Xt),"Shape"),{statement:n,verdict:s}}function zd(r,e,t){let[{operation:n},
{statement:s,verdict:o}]=[e,Zr(r,e,t)];return w(n.kind==="HandOff","Shape"),w(o?.kind==="Handoff"||o?.kind==="Attempt"&&n.attempt===null,"Shape"),{statement:s,verdict:o}}var cl=class extends Error{name="ChainFull";constructor(){super(`the group's chain has ${A.records} records, so its server and its owner can no longer change`)}};function er({user:r},e){return r.links.
to(e.server,[e])}function pa({directory:r}){if(!r.authority)throw new ne([]);return r.authority}async function mr({directory:r}){return r.chain??r.locate()}async function $t(r){let{requester:e,directory:t}=r,
{value:n,hangUp:s}=await e.ask({kind:"Homes"},Wd,{signal:ce()});s();let{homes:o,last:i}=n.answer.verdict;t.expect(0,[...t.hints,...o]);let{chain:a}=n;return a.has(i)||(a=await t.locate()),a.has(i)||(a=
await Qr(r,pa(r))),{chain:a,homes:o}}async function Qr({user:r,directory:e},t,n){let s=n??{kind:"Chain",group:e.group,...e.held};return e.learn((await wt(t,s,"Chain",r.timeLimitMs)).value,t.server)}function On({
key:r},e){if(e.owner!==r.public)throw new J("NotAllowed");return e}function tr(r,e){let{first:t,phrase:n}=r.key;if(On(r,e).provisions.owner_key===t.public)return t;if(!n)throw new at("NeedsPhrase");return n.
recovery()}function ma({key:r},e){return r.credential&&{certificate:r.credential,signature:r.sign(e)}}function ho({group:r,last:e,records:t}){if(t.length>=A.records)throw new cl;return{version:ir,group:r,
previous:e}}async function hs(r,e,t,n){let s=tr(r.user,e).signed(E.amendment,{...ho(e),change:t}),o=n?{kind:"Appoint",amendment:s,hint:n}:{kind:"Amend",value:s};return Qr(r,pa(r),o)}var fl=2e3;async function po(r){let{user:e,directory:t}=r,[n,s]=[e.key.certificate?.recovery,t.authority];if(!n||!s||!e.protectsOwnership||t.chain?.provisions.owner_key===n)return;let o=await Qr(r,s);
if(o.provisions.owner_key!==e.key.public)return;if((await hs(r,o,{kind:"OwnerKey",value:n})).provisions.owner_key===e.key.public)throw new J("StaleChain")}async function ll(r,{streams:[e]}){!e||!r.user.
key.certificate||(e.member.keys.recovery===null&&await r.requester.presentKey({signal:ce()}),e.member.role==="Owner"&&await po(r))}async function Vd(r,e){r.user.key.certificate&&await pt(()=>[ll(r,e).
catch(()=>{})],fl,ce())}function ul(r){return r==="DeadlinePassed"||r==="Unsettled"?"Keep":r==="DeadlineTooFar"?"Sign":"Fail"}function Gd(r,e,t){return e<=r?"Keep":t?"Sign":"Fail"}function Xd(r){let e=r.findIndex(t=>t!==r[0]);
return e<0?r.length:e}function Yd(r,e){return(Number(r.isDiscarded)-Number(e.isDiscarded)||r.signings-e.signings||r.changes-e.changes)>0}var hl=1024,Gw=pe({Waiting:{},Sent:{record:S,position:N},Refused:{refusal:Qo},Unknown:{},Lost:{},Discarded:{}}),Xw=M({id:ge,number:N,signings:_,changes:_,stream:S,authorHash:S,since:N,status:Gw,addressed:P(
ht)}),Zd=R(Xw);function dl(r){return r.status.kind==="Waiting"&&r.addressed!==null}var ga=class{changed;byId=new Map;lastNumber=0n;constructor(e){this.changed=e}all(){return[...this.byId.values()]}get(e){
return this.byId.get(e)}add(e){if(!this.trim(hl-1))throw new RangeError(`${hl} entries are waiting in the outbox already`);let t=++this.lastNumber;this.byId.set(e.id,{...e,number:t,signings:0,changes:0,
since:0n,status:{kind:"Waiting"}}),this.changed()}change(e,t){this.byId.get(e.id)===e&&(this.byId.set(e.id,{...e,...t,changes:e.changes+1}),this.changed())}merge(e){let t=i=>({...i,isDiscarded:i.status.
kind==="Discarded"}),n=({signings:i,changes:a,status:c,addressed:f})=>`${i} ${a} ${c.kind} ${f?.entry.signature}`,s=e.filter(i=>{let a=this.byId.get(i.id);return!a||n(a)!==n(i)&&!Yd(t(a),t(i))});if(s.
length===0)return;for(let i of s)this.byId.set(i.id,i);let o=this.all().sort((i,a)=>Number(i.number-a.number)||(i.id<a.id?-1:1));this.byId=new Map(o.map(i=>[i.id,i])),this.lastNumber=o.at(-1)?.number??
0n,this.trim(hl),this.changed()}trim(e){for(let t of this.byId.values()){if(this.byId.size<=e)break;t.status.kind!=="Waiting"&&this.byId.delete(t.id)}return this.byId.size<=e}};var pl=({addressed:r})=>r.entry.deadline!==0,ml=({addressed:r})=>r.entry.content.kind==="Create";function gl({stream:r,entry:e}){return{stream:r,entry:{...e,deadline:0}}}function Jd(r){return[...new Set(
r.map(({stream:t})=>t))].map(t=>r.filter(n=>n.stream===t))}function Qd({streams:r},e){return r.find(({state:t})=>t.head.stream===e)}async function ep(r){await Promise.allSettled(r),await Promise.all(r)}
var wa=class{group;parts;items;constructor(e,t,n){this.group=e,this.parts=t,this.items=n}get hasWork(){return this.items.all().some(e=>this.mayBeLost(e)||dl(e))}async round(){let{group:e,items:t}=this;
(this.waiting().some(pl)||t.all().some(f=>this.mayBeLost(f)))&&await this.review();let{requester:n,reader:s,keeper:o}=this.parts,i=f=>ml(f)||s.heads.has(f.stream);(!n.time.isKnown||!this.waiting().every(
i))&&await e.snapshot();let a=n.deadline();for(let f of this.batches().flat())pl(f)||this.sign(f,a);let c=this.batches();await o.persist(),await ep(c.map(f=>this.send(f.filter(l=>t.get(l.id)===l)))),await o.
persist()}mayBeLost({status:e}){return e.kind==="Sent"&&this.group.chain?.continues(e.record)===!1}waiting(){return this.items.all().filter(dl)}batches(){let e=t=>Xd(t.map(({addressed:n})=>n.entry.deadline));
return Jd(this.waiting()).map(t=>t.slice(0,Math.min(e(t),A.entries)))}sign(e,t){let[{id:n,chain:s},{key:o},{content:i,annex:a}]=[this.group,this.parts.user,e.addressed.entry],c=o.signerOf(i,!1),f={...e.
addressed.entry,deadline:t,annex:{...a,signer:c}},l=ml(e)?kn(n,f):e.stream,u=o.sign(Jt(n,l,f)),h=this.parts.reader.heads.get(l),d=h&&s?.tenures[h.tenure],m=d?Ce(d,h.position):0n,g=e.signings>0?St(e.since,
m):m,p={stream:l,entry:{...f,signature:u}};this.items.change(e,{stream:l,addressed:p,since:g,signings:e.signings+1})}async send(e){if(e.length===0)return;let t=this.group.chain?.current.record??Te,n=await this.
group.submit(e.map(({addressed:s})=>s));for(let[s,o]of e.entries()){let i=n[s]??"Unsettled";if(typeof i!="string")this.items.change(o,{status:{kind:"Sent",record:t,position:i.position},addressed:null});else if(ul(
i)==="Sign")this.items.change(o,{addressed:gl(o.addressed)});else if(ul(i)==="Fail"){let a=i==="NotMember"?o.addressed:gl(o.addressed);this.items.change(o,{status:{kind:"Refused",refusal:i},addressed:a})}}}async review(){
await this.parts.keeper.persist();let{directory:e}=this.parts,{breaks:t}=e,n=await this.group.snapshot();if(t!==e.breaks)return this.review();this.takeBackLost(n),await ep(Jd(this.waiting().filter(pl)).
map(s=>this.search(s,n)))}takeBackLost(e){let[{chain:t},{losses:n}]=[this.group,this.parts.requester];if(!t)return;let s=new Map(n.lost(t).map(o=>[hr(o.addressed.entry),o]));for(let o of this.items.all()){
let{status:i,stream:a}=o;if(i.kind!=="Sent"||!this.mayBeLost(o))continue;let c=s.get(o.authorHash);if(c)n.dismiss(c),this.items.change(o,{status:{kind:"Waiting"},addressed:c.addressed});else{let f=t.has(
i.record)&&Qd(e,a)?.numbering.has(i.position)!==!1;this.items.change(o,{status:f?{...i,record:t.current.record}:{kind:"Lost"}})}}}async search(e,t){let n=Qd(t,e[0]?.stream),s=n?await this.commitsOf(e,
n):new Map,o=n&&await this.group.read(n.state.head.stream,{kind:"From",start:0n,count:0});for(let i of e){let a=s.get(i.authorHash),c=a&&this.group.chain?.tenures[a.header.tenure]?.record;if(c){let{stream:h,
entry:d,position:m,header:g}=a;d&&this.parts.requester.losses.noteOwn(c,m,g.time,i.addressed),this.items.change(i,{stream:h,status:{kind:"Sent",record:c,position:m},addressed:null});continue}let f=o?o.
numbering.position(o.member.floor)<=i.since:ml(i),l=Gd(i.addressed.entry.deadline,t.statement.value.time,f);if(l==="Keep")continue;let u=l==="Fail"?{kind:"Unknown"}:i.status;this.items.change(i,{status:u,
addressed:gl(i.addressed)})}}async commitsOf(e,{state:t}){let n=e.map(({addressed:c})=>c.entry),[s,o]=[new Set(e.map(c=>c.authorHash)),new Map],i=Math.max(...n.map(({deadline:c})=>c)),a=n.every(({content:c})=>c.
kind==="Message")?"messages":"pages";for await(let c of this.group[a](t.head.stream,e.map(({since:f})=>f).reduce(St))){for(let f of c)s.has(f.header.author)&&o.set(f.header.author,f);if(o.size===s.size||
c.some(({header:f})=>f.time>i))break}return o}};var tp=256,Yw=3e4,yl=class extends Error{item;name="NotSent";constructor(e){super(e?`the outbox could not send it: ${e.failure}`:"the outbox has no such item"),this.item=e}};function rp({id:r,stream:e,
authorHash:t,status:n,addressed:s}){let o={id:r,stream:e,authorHash:t,content:s?.entry.content??null,position:null,failure:null};return n.kind==="Discarded"?[]:n.kind==="Waiting"?[{...o,status:"Waitin\
g"}]:n.kind==="Sent"?[{...o,status:"Sent",position:n.position}]:[{...o,status:"Failed",failure:n.kind==="Refused"?n.refusal:n.kind}]}var ya=class{group;parts;problem=null;saved=new ga(()=>this.changed());courier;listeners=new Set;isTelling=!1;isClosed=!1;isInUse=!1;pause=null;constructor(e,t){
this.group=e,this.parts=t,this.courier=new wa(e,t,this.saved)}async add(e,t,n){if(!Xe(e,tp))throw new RangeError(`an id has at most ${tp} bytes`);if(!Zn(n))throw new RangeError("the content is beyond \
the protocol's limits");if(Yr(n)||En(n))throw new RangeError("that content is signed for the stream as it is now, so `write` it");if(!this.saved.get(e)){let s=Zi(this.parts.user.key,this.group.id,t,n,
0),o=Ge(ht,oe(ht,s));this.saved.add({id:e,stream:t,addressed:o,authorHash:hr(o.entry)})}this.wake(),await this.parts.keeper.persist()}async addText(e,t,n){return this.add(e,t,{kind:"Message",content_type:"\
text/plain",body:or(n)})}async createCircle(e,t,n="SinceJoin"){return await this.add(e,Te,{kind:"Create",name:t,history:n,profile:{name:"",home:null}}),(await this.landed(e)).stream}landed(e){return new Promise(
(t,n)=>{let s=()=>{let i=this.get(e);i?.status!=="Waiting"&&(o(),i?.status==="Sent"?t(i):n(new yl(i)))},o=this.onChange(s);s(),this.isInUse=!0,this.start()})}get(e){let t=this.saved.get(e);return t&&rp(
t)[0]}items(){return this.saved.all().flatMap(rp)}onChange(e){return this.listeners.add(e),()=>this.listeners.delete(e)}retry(e){let t=this.saved.get(e);return t?.addressed&&t.status.kind!=="Waiting"&&
this.saved.change(t,{status:{kind:"Waiting"}}),this.wake(),this.parts.keeper.persist()}discard(e){let t=this.saved.get(e);return t&&this.saved.change(t,{status:{kind:"Discarded"},addressed:null}),this.
parts.keeper.persist()}wake(){this.isInUse=!0,this.hasten()}hasten(){this.pause?.abort(),this.start()}close(){this.isClosed=!0,this.pause?.abort()}start(){this.pause||!this.isInUse||(this.pause=new AbortController,
queueMicrotask(()=>{this.run()}))}async run(){for(let e=0;this.courier.hasWork&&!this.isClosed;){this.pause=new AbortController;let t=this.saved.all().filter(({status:s})=>s.kind==="Waiting");this.problem=
await this.courier.round().then(()=>null,s=>s),this.changed(),t.some(({id:s})=>this.saved.get(s)?.status.kind!=="Waiting")||!this.courier.hasWork?e=0:await Dt(Vr(++e,Yw),this.pause.signal).catch(()=>{})}
this.pause=null}changed(){this.isTelling||(this.isTelling=!0,queueMicrotask(()=>{this.isTelling=!1;for(let e of this.listeners)e()}))}};var Zw={BelowFloor:"is from before you last joined, and holds no message or name of yours",Lost:"was lost when the group went on from a copy",PastHead:"is past the stream's head",Withheld:"has been pu\
rged already",NoMessage:"holds no message, name or topic",NotOwn:"was written by someone else"},xl=class extends Error{position;reason;name="NotRetracted";constructor(e,t){super(`nothing was retracted\
: position ${e} ${Zw[t]}`),this.position=e,this.reason=t}};async function np(r,e,t,n){let{page:s,member:o,state:i,numbering:a}=await r.read(t,{kind:"From",start:n,count:1}),c=l=>new xl(n,l);if(n<a.position(
o.floor)){let[l]=await r.own(t,a.index(n));if(!l||a.position(l[0])!==n)throw c("BelowFloor");return{kind:"Retract",position:n,salt_hash:l[1]}}if(s[0]?.position!==n)throw c(n>a.position(i.head.position)?
"PastHead":"Lost");let{entry:f}=s[0];if(!f||Qs(f))throw c("Withheld");if(f.content.kind!=="Message"&&!f.annex.covers.some(Boolean))throw c("NoMessage");if(f.author!==e)throw c("NotOwn");return{kind:"R\
etract",position:n,salt_hash:E.salt(f.salt)}}var xa=class{addHint(e){if(!Xt(e))throw new RangeError("a hint has 1 to 8 addresses, each as host:port");this.parts.directory.expect(0,[e])}learn(e){return this.parts.directory.learn(e)}async time(){let{
requester:e}=this.parts;return e.time.isKnown||await e.learnTime(ce()),e.time.guess()}async member(e,t){return(await this.members(e,[t])).get(t)??null}async create(e,t="SinceJoin"){let{user:n}=this.parts,
s={name:n.name,home:n.home?.server??null};await this.write(this.id,{kind:"Create",name:e,history:t,profile:s}).catch(async o=>{if(!(o instanceof J&&o.refusal==="NoAccess")||(await this.snapshot()).streams.
length===0)throw o}),await po(this.parts).catch(()=>{})}async createCircle(e,t="SinceJoin"){let{entry:n}=await this.sign(Te,{kind:"Create",name:e,history:t,profile:{name:"",home:null}}),s={stream:kn(this.
id,n),entry:n},[o]=await this.submit([s]);if(typeof o=="string")throw jt(s,o);return s.stream}async invite(e=[this.id],t={}){let{validForS:n=7*86400,uses:s=null}=t;if(e.length<1||e.length>A.entries)throw new RangeError(
`a link invites to 1 to ${A.entries} streams`);if(!(n>0&&(s??1)>0))throw new RangeError("validForS and uses must be more than 0");let o=await $t(this.parts),i={expires:Math.min(await this.time()+Math.
ceil(n),2**32-1),uses:s},c=[...new Set(e)].sort((u,h)=>+(h===this.id)-+(u===this.id)).map(u=>[u,new bt]),f=c.map(([u,h])=>this.write(u,{kind:"Invite",key:h.public,terms:i})),l=(await Promise.allSettled(
f)).filter(u=>u.status==="rejected");if(l[0])throw l.length<f.length?new bn(l[0].reason):l[0].reason;return sp(this.parts,o,c.map(([u,h])=>[u,h.exportSeed()]))}async link(e){return sp(this.parts,await $t(
this.parts),e)}revoke(e,t){return this.write(e,{kind:"Revoke",key:t})}pauseInvite(e,t,n){return this.write(e,{kind:"PauseInvite",key:t,is_paused:n})}rateInvite(e,t,n){return this.write(e,{kind:"RateIn\
vite",key:t,per_minute:n})}add(e,t){return this.write(e,{kind:"Offer",user:t})}accept(e){return this.write(e,{kind:"Accept"})}decline(e){return this.write(e,{kind:"Decline"})}leave(e){return this.write(
e,{kind:"Leave"})}send(e,t,n){return this.write(e,{kind:"Message",content_type:t,body:n})}async retract(e,t){return this.write(e,await np(this,this.parts.user.key.public,e,t))}purge(e,t){return this.write(
e,{kind:"Purge",ranges:t})}kick(e,t){return this.write(e,{kind:"Kick",user:t})}ban(e,t){return this.write(e,{kind:"Ban",user:t})}unban(e,t){return this.write(e,{kind:"Unban",user:t})}setRole(e,t,n){return this.
write(e,{kind:"SetRole",user:t,role:n})}set(e,t){return this.write(e,{kind:"Set",value:t})}setName(e){return this.write(this.id,{kind:"SetName",value:e})}setHome(){return this.write(this.id,{kind:"Set\
Home",value:this.parts.user.home?.server??null})}setProfile(e){return this.write(this.id,{kind:"SetProfile",value:e})}};function sp({user:r,directory:e},{chain:t,homes:n},s){let{group:o,current:i,last:a}=t,
f=[e.card?.value.hint??e.hints.find(({server:u})=>u===i.server)??[],r.homeHint??[],n].flat(),l=f.filter((u,h)=>f.findIndex(({server:d})=>d===u.server)===h);return Ui({group:o,tenure:i.number,hints:l.slice(
0,A.hints),invites:s,last:a,web:e.card?.value.web??null})}var ba={alone:1e4,relayed:6e5};function Jw({purpose:r,is_relayed:e,answered_ago:t},{standing:n,failing_for:s}){let{alone:o,relayed:i}=ba;return n==="Home"||n==="Authority"||r==="Upkeep"&&(t??1/0)<i?null:
r==="FirstCheck"?o:r==="Check"?Math.min(Math.max(s??i,o),i):e?n==="Former"?null:i:o}function op(r,e){let[t,n]=[Jw(r,e),e.asked_ago??1/0];return t===null||n<t/2?"No":n<t?"Soon":r.is_relayed&&["FirstChe\
ck","Check"].includes(r.purpose)?"One":"Now"}function ip(r,e){let t=e-r*1e3;return Math.abs(t)<ba.alone?Math.max(t,0):null}function ap({witness:r,time:e,record:t,path:n,signature:s},o){let i=(c,f)=>E.vouchNode(c<f?[c,f]:[f,c]),a=n.reduce(i,E.vouchLeaf(t));return o.has(t)?[r,E.vouch({witness:r,time:e,root:a}),s]:null}var va=class{last=null;set(e){this.last={time:e,steadyMs:performance.now(),wallMs:Date.now()}}get isKnown(){let{last:e}=this;return e!==null&&Math.abs(Date.now()-e.wallMs-(performance.now()-e.steadyMs))<
1e4}guess(){let{last:e}=this;return e?Math.floor(e.time+(performance.now()-e.steadyMs)/1e3):ka()}};function ka(){return Math.min(Math.max(Math.floor(Date.now()/1e3),0),2**31)}var Qw=1e3,cp=["Soon","One","Now"],ey=1e4,fp={least:30,most:3600},lp=M({first:_,last:_});function up({first:r,last:e}){return Math.min(Math.max(e-r,fp.least),fp.most)}function ty(r,e){return{first:r?Math.
max(r.first,e-2*up(r)):e,last:e}}function ry(r){let e=ka()-r.last;return e>=0&&e<up(r)}var mo=class{steadyMs;wallMs;constructor(e=0){[this.steadyMs,this.wallMs]=[performance.now()-e,Date.now()-e]}get elapsedMs(){
return Math.max(performance.now()-this.steadyMs,Math.abs(Date.now()-this.wallMs))}},Ea=class{user;directory;hasTakenVouch=!1;asked=new WeakMap;answered=null;constructor(e,t){this.user=e,this.directory=
t}wanted(e,t){let{card:n,held:s}=this.directory,i=(this.user.vouches?this.sourcesDue(e,t,cp):[]).map(({server:a})=>a).slice(0,fi);return e==="Direct"?{witnesses:i,held:[s.known,n?.value.serial??0n]}:i.
length>0?{witnesses:i,held:null}:null}askAhead(e,t){this.user.vouches||this.ask(e,t)}async takeStaples(e,t,n,s){let{directory:o}=this;try{s.chain&&t==="Direct"&&o.learn(s.chain,e.server)}catch{}let{chain:i}=o;
if(!i||!this.user.vouches)return;let a=this.sourcesDue(t,n,cp).flatMap(c=>{let f=s.vouches.find(({witness:h})=>h===c.server),l=f?ip(f.time,Date.now()):null;if(!f||l===null||l>=(this.asked.get(c)?.at.elapsedMs??
1/0))return[];let u=ap(f,i);return u?[{source:c,ageMs:l,claim:u}]:[]});if(!(a.length===0||!await Li(a.map(({claim:c})=>c)))){for(let{source:c,ageMs:f}of a)this.heard(c,f);this.hasTakenVouch=!0}}async wait(e,t,n,s){
this.ask(e,t);let o=this.directory.sourceLinks().flatMap(c=>{let f=this.asked.get(c);return f?.awaited?[{server:c.server,asked:f}]:[]});o.length>0&&await Qn(Promise.all(o.map(({asked:c})=>c.awaited)),
Math.min(Qw,n/2),s);let[{silences:i},a]=[this.directory,ka()];for(let{server:c,asked:f}of o.filter(({asked:l})=>l.awaited))f.awaited=null,i.set(c,ty(i.get(c),a));this.answered=new mo}heard(e,t){this.asked.
set(e,{at:new mo(t),isSilent:!1,failingSince:null,awaited:null}),this.directory.silences.delete(e.server)}sourcesDue(e,t,n){let{directory:s}=this,[o,i]=[s.usable,this.user.home?.server??null],a=e==="H\
ome"&&s.isRelay(i),c={purpose:t,is_relayed:a,answered_ago:this.answered?.elapsedMs??null},f=l=>l===i?"Home":l===o?.current.server?"Authority":o?.tenures.some(u=>u.server===l)?"Former":"Other";return[...new Set(
s.sourceLinks())].filter(l=>{let u=this.asked.get(l),h=u?.failingSince?u.failingSince.elapsedMs-u.at.elapsedMs:null,d=u?.at.elapsedMs??null;return n.includes(op(c,{standing:f(l.server),asked_ago:d,failing_for:h}))})}ask(e,t){
if(!this.directory.usable)return;let n=this.sourcesDue(e,t,["One"]),s=n.splice(Math.floor(Math.random()*n.length),1);for(let o of[...this.sourcesDue(e,t,["Now"]),...s])this.question(o)}question(e){let{
directory:t}=this,[n,s]=[this.asked.get(e),t.silences.get(e.server)],o={at:new mo,isSilent:!0,failingSince:n?.failingSince??null,awaited:null},a=qt(c=>t.ask(e,{...c,isErrand:!1,isUrgent:!0}),ey,ce(),e).
then(({outcome:c})=>{[o.isSilent,o.awaited]=[c==="Silent",null],o.failingSince=c==="Answered"?null:o.failingSince??o.at,c==="Answered"&&t.silences.delete(e.server),e.server!==t.chain?.current.server&&
e.disconnect()});!n?.isSilent&&!(s&&ry(s))&&(o.awaited=a),this.asked.set(e,o)}};var hp=5,dp={group:S,chain:Wt,hints:R(ze)},pp={...dp,heads:R(lo),receipts:R(lo),cursors:R(we(S,el))},mp={...pp,isResumed:Ve,left:R(we(S,N))},gp={...mp,own:R(S),statements:R(ae(ar)),unused:_,silences:R(
we(L,lp))},wp=M({...gp,left:R(we(S,el)),losses:$d,outbox:Zd,markers:R(yd)}),ny=M(gp),sy={numberings:[],aside:[],own:[]},oy=M(mp),iy=M(pp),ay=M({...dp,heads:R(Dr),cursors:R(we(S,N))});function go({heads:r,
receipts:e,own:t,statements:n}){let s=new Map(n.flatMap(a=>Qt(a).map(({id:c})=>[`${a.value.tenure} ${c}`,a]))),o=new Set(t),i=a=>({...a,isOwn:o.has(a.id),statement:s.get(`${a.tenure} ${a.id}`)});return{
heads:r.map(i),receipts:e.map(i)}}function yp(r){return Jn.encode(oe(we(lt,wp),[hp,{...r,unused:0}]))}function vl(r){try{let e=Jn.decode(r.trim());if(e[0]===hp)return Ge(wp,e.subarray(1));if(e[0]===4)
return xp(Ge(ny,e.subarray(1)));if(e[0]===3)return bl(Ge(oy,e.subarray(1)));if(e[0]===2){let t=Ge(iy,e.subarray(1));return bl({...t,isResumed:t.cursors.length>0,left:[]})}if(e[0]===1){let t=Ge(ay,e.subarray(
1)),n=t.chain.records.filter(({kind:i})=>i==="Handoff").length,s=t.heads.map(i=>({...i,tenure:n})),o=bp(t.cursors);return bl({...t,heads:s,receipts:[],cursors:o,isResumed:o.length>0,left:[]})}}catch{}
throw new RangeError("this is not a saved group, or it is from another version")}function bl(r){return xp({...r,own:r.receipts.map(({id:e})=>e),statements:[],silences:[],unused:0})}function xp(r){return{
...r,left:bp(r.left),losses:sy,outbox:[],markers:[]}}function bp(r){return r.map(([e,t])=>[e,Jr(t)])}var vp=72,cy=A.deadlineS-60;function kp({homeHint:r},e){let t=[...r?[r]:[],...e.filter(({server:n})=>n!==r?.server)];return{heads:[],homes:t.slice(0,A.mandateHomes),statements:[]}}async function Ep(r,e,t){
let{requester:n,reader:s,directory:o}=r,{value:i,hangUp:a}=await n.ask({kind:"Heads"},as,{signal:ce()});a();let{heads:c,receipts:f}=go(s.saved()),l=f.toSorted((p,x)=>(x.statement?.value.time??0)-(p.statement?.
value.time??0)),u=[...c,...l].filter(p=>p.tenure===t&&p.id!==Te),[h,d]=[[],new Set],m=A.mandateHeads*vp;for(let{stream:p,statement:x}of[{stream:o.group,statement:i.answer.statement},...u]){if(x?.value.
tenure!==t||d.has(p))continue;let[y,{length:b}]=[fy(x.value,n.time.guess()),oe(ae(ar),x)];if(!(!y.includes(p)||b>m)){m-=b;for(let k of y)d.add(k);if(h.push(x)===A.mandateStatements)break}}let g=new Set(
h.flatMap(Qt).map(({id:p})=>p));return{...e,statements:h,heads:u.filter(({id:p})=>!g.has(p)).slice(0,m/vp)}}function fy({heads:r,verdicts:e,request:t,tenure:n,time:s},o){let i=t?r.map(({stream:c})=>({
stream:c,time:s})):[],a=e.flatMap(c=>c.kind==="Committed"&&c.value.tenure===n?[c.value]:[]);return[...i,...a].filter(c=>o<=c.time+cy).map(({stream:c})=>c)}var Sa=5e3,ly=1024;async function wo(r,e,t){try{return await t()}catch(n){if(n instanceof ne&&await El(r,e))return t();throw n}}async function El(r,e){let t=r.directory.chain?.current;return t?.server===
e.server&&Op(r,t.number,e,ce())}async function Sp(r,e,t,n){do await Dt(Sa,n);while(!await Op(r,e,t,n))}async function Ap(r,e,t){return(await kl(r,er(r,t),e,null,ce()))?.kind==="Parcel"}async function Op(r,e,t,n){
let{user:s,directory:o}=r,i=o.chain?.tenures[e-1]?.server;if(!i)return!1;let a=s.cards.get(i)?.value,c=[...a?[{...a.hint,web:a.web}]:[],...o.savedHints],f=null;for(let l=0;l<ly;l++){let u=await kl(r,er(
r,t),e,f,n);if(u?.kind==="Chain")return o.learn(u.value,t.server).tenures[e]?.server===t.server;if(u?.kind!=="Parcel")break;let h=await kl(r,s.links.to(i,c),e-1,u.value,n);if(h?.kind!=="Parcel")break;
f=h.value}return!1}async function kl(r,e,t,n,s){let o=await mr(r),i={server:e.server,group:o.group,tenure:t,parcel:n},a={kind:"Deliver",value:tr(r.user,o).signed(E.delivery,i)};return(await pt(f=>[e.call(
a,{signal:f}).catch(()=>null)],r.user.timeLimitMs+Sa,s))?.first??null}function be(r,e){return r<<e|r>>>32-e}function Sl(r,e,t,n,s){let o=af(r,e,!1);if(e&&(qr(o,t)||qr(o,n)))throw new RangeError("output overlapping key or nonce is not supported");if(e&&s&&qr(o,s))throw new RangeError("output overlapping AAD \
is not supported");return o}var Mp=4194304,Tt=1/4194304,uy=1/4294967296;function Tp(r,e){let t=0;for(let o=0;o<5;o++){let i=r[e+o]+t;t=Math.floor(i*Tt),r[e+o]=i-t*Mp}let n=r[e+5]+t;t=Math.floor(n/1048576),r[e+5]=n-t*1048576;let s=r[e]+t*5;t=Math.floor(s*Tt),r[e]=s-t*Mp;for(let o=1;o<
5;o++){let i=r[e+o]+t;t=i>>>22,r[e+o]=i&4194303}n=r[e+5]+t,t=n>>>20,r[e+5]=n&1048575,s=r[e]+t*5,t=s>>>22,r[e]=s&4194303,r[e+1]+=t}function hy(r){let e=r[6],t=r[7],n=r[8],s=r[9],o=r[10],i=r[11],a=20*t,
c=20*n,f=20*s,l=20*o,u=20*i;r[12]=e*e+t*u+n*l+s*f+o*c+i*a,r[13]=e*t+t*e+n*u+s*l+o*f+i*c,r[14]=e*n+t*t+n*e+s*u+o*l+i*f,r[15]=e*s+t*n+n*t+s*e+o*u+i*l,r[16]=e*o+t*s+n*n+s*t+o*e+i*u,r[17]=e*i+t*o+n*s+s*n+
o*t+i*e,Tp(r,12)}function Al(r,e,t){let n=r[0],s=r[1],o=r[2],i=r[3],a=r[4],c=r[5],f=r[6],l=r[7],u=r[8],h=r[9],d=r[10],m=r[11],g=r[12],p=r[13],x=r[14],y=r[15],b=r[16],k=r[17],T=20*l,v=20*u,D=20*h,U=20*
d,X=20*m,W=20*p,z=20*x,Y=20*y,Z=20*b,K=20*k;for(let V=0;V<t;V+=8){let O=e[V],B=e[V+1],H=e[V+2],G=e[V+3],Q=e[V+4],ie=e[V+5],se=e[V+6],Ee=e[V+7];n+=O&4194303,s+=(O>>>22|B<<10)&4194303,o+=(B>>>12|H<<20)&
4194303,i+=H>>>2&4194303,a+=(H>>>24|G<<8)&4194303,c+=G>>>14|262144;let He=Q&4194303,Ye=(Q>>>22|ie<<10)&4194303,Ne=(ie>>>12|se<<20)&4194303,Ke=se>>>2&4194303,st=(se>>>24|Ee<<8)&4194303,Je=Ee>>>14|262144,
Rt=n*g+s*K+o*Z+i*Y+a*z+c*W+He*f+Ye*X+Ne*U+Ke*D+st*v+Je*T,yr=n*p+s*g+o*K+i*Z+a*Y+c*z+He*l+Ye*f+Ne*X+Ke*U+st*D+Je*v,Cr=n*x+s*p+o*g+i*K+a*Z+c*Y+He*u+Ye*l+Ne*f+Ke*X+st*U+Je*D,on=n*y+s*x+o*p+i*g+a*K+c*Z+He*
h+Ye*u+Ne*l+Ke*f+st*X+Je*U,In=n*b+s*y+o*x+i*p+a*g+c*K+He*d+Ye*h+Ne*u+Ke*l+st*f+Je*X,Bn=n*k+s*b+o*y+i*x+a*p+c*g+He*m+Ye*d+Ne*h+Ke*u+st*l+Je*f,Cn=Rt*Tt|0,Hn=yr*Tt|0,Nn=Cr*Tt|0,Un=on*Tt|0,Sc=In*Tt|0,Ac=Bn*
Tt|0,To=(Rt&4194303)+Ac*20,Ro=(yr&4194303)+Cn,_o=(Cr&4194303)+Hn,an=(on&4194303)+Nn,ve=(In&4194303)+Un,ke=(Bn&4194303)+Sc;n=(To&4194303)+(ke>>>22)*20,s=(Ro&4194303)+(To>>>22),o=(_o&4194303)+(Ro>>>22),
i=(an&4194303)+(_o>>>22),a=(ve&4194303)+(an>>>22),c=(ke&4194303)+(ve>>>22)}r[0]=n,r[1]=s,r[2]=o,r[3]=i,r[4]=a,r[5]=c}function Aa(r,e,t,n,s,o=262144){let i=r[6],a=r[7],c=r[8],f=r[9],l=r[10],u=r[11],h=20*
a,d=20*c,m=20*f,g=20*l,p=20*u,x=r[0]+(e&4194303),y=r[1]+((e>>>22|t<<10)&4194303),b=r[2]+((t>>>12|n<<20)&4194303),k=r[3]+(n>>>2&4194303),T=r[4]+((n>>>24|s<<8)&4194303),v=r[5]+(s>>>14|o),D=x*i+y*p+b*g+k*
m+T*d+v*h,U=x*a+y*i+b*p+k*g+T*m+v*d,X=x*c+y*a+b*i+k*p+T*g+v*m,W=x*f+y*c+b*a+k*i+T*p+v*g,z=x*l+y*f+b*c+k*a+T*i+v*p,Y=x*u+y*l+b*f+k*c+T*a+v*i,Z=D*Tt|0,K=U*Tt|0,V=X*Tt|0,O=W*Tt|0,B=z*Tt|0,H=Y*Tt|0,G=(D&4194303)+
H*20,Q=(U&4194303)+Z,ie=(X&4194303)+K,se=(W&4194303)+V,Ee=(z&4194303)+O,He=(Y&4194303)+B;r[0]=(G&4194303)+(He>>>22)*20,r[1]=(Q&4194303)+(G>>>22),r[2]=(ie&4194303)+(Q>>>22),r[3]=(se&4194303)+(ie>>>22),
r[4]=(Ee&4194303)+(se>>>22),r[5]=(He&4194303)+(Ee>>>22)}function Ol(r,e,t,n,s,o){e&=268435455,t&=268435452,n&=268435452,s&=268435452,r.fill(0,0,6),r[6]=e&4194303,r[7]=(e>>>22|t<<10)&4194303,r[8]=(t>>>
12|n<<20)&4194303,r[9]=n>>>2&4194303,r[10]=(n>>>24|s<<8)&4194303,r[11]=s>>>14,o&&hy(r)}function Rp(r,e,t,n){Tp(r,0);let s=r[0],o=r[1],i=r[2],a=r[3],c=r[4],f=r[5],l=s+5,u=l>>>22;l&=4194303;let h=o+u;u=
h>>>22,h&=4194303;let d=i+u;u=d>>>22,d&=4194303;let m=a+u;u=m>>>22,m&=4194303;let g=c+u;u=g>>>22,g&=4194303;let p=f+u;u=p>>>20,p&=1048575;let x=-u,y=~x;s=s&y|l&x,o=o&y|h&x,i=i&y|d&x,a=a&y|m&x,c=c&y|g&
x,f=f&y|p&x;let b=0;for(let k=0;k<4;k++){b=(k===0?(s|o<<22)>>>0:k===1?(o>>>10|i<<12)>>>0:k===2?(i>>>20|a<<2|c<<24)>>>0:(c>>>8|f<<14)>>>0)+e[k]+Math.floor(b*uy);let v=b|0;t[n+k*4]=v,t[n+k*4+1]=v>>>8,t[n+
k*4+2]=v>>>16,t[n+k*4+3]=v>>>24}}function yo(r,e,t,n,s,o=20){let i=r[0],a=r[1],c=r[2],f=r[3],l=e[0],u=e[1],h=e[2],d=e[3],m=e[4],g=e[5],p=e[6],x=e[7],y=s,b=t[0],k=t[1],T=t[2],v=i,D=a,U=c,X=f,W=l,z=u,Y=h,Z=d,K=m,V=g,O=p,B=x,H=y,G=b,Q=k,
ie=T;for(let Ee=0;Ee<o;Ee+=2)v=v+W|0,H=be(H^v,16),K=K+H|0,W=be(W^K,12),v=v+W|0,H=be(H^v,8),K=K+H|0,W=be(W^K,7),D=D+z|0,G=be(G^D,16),V=V+G|0,z=be(z^V,12),D=D+z|0,G=be(G^D,8),V=V+G|0,z=be(z^V,7),U=U+Y|0,
Q=be(Q^U,16),O=O+Q|0,Y=be(Y^O,12),U=U+Y|0,Q=be(Q^U,8),O=O+Q|0,Y=be(Y^O,7),X=X+Z|0,ie=be(ie^X,16),B=B+ie|0,Z=be(Z^B,12),X=X+Z|0,ie=be(ie^X,8),B=B+ie|0,Z=be(Z^B,7),v=v+z|0,ie=be(ie^v,16),O=O+ie|0,z=be(z^
O,12),v=v+z|0,ie=be(ie^v,8),O=O+ie|0,z=be(z^O,7),D=D+Y|0,H=be(H^D,16),B=B+H|0,Y=be(Y^B,12),D=D+Y|0,H=be(H^D,8),B=B+H|0,Y=be(Y^B,7),U=U+Z|0,G=be(G^U,16),K=K+G|0,Z=be(Z^K,12),U=U+Z|0,G=be(G^U,8),K=K+G|0,
Z=be(Z^K,7),X=X+W|0,Q=be(Q^X,16),V=V+Q|0,W=be(W^V,12),X=X+W|0,Q=be(Q^X,8),V=V+Q|0,W=be(W^V,7);let se=0;n[se++]=i+v|0,n[se++]=a+D|0,n[se++]=c+U|0,n[se++]=f+X|0,n[se++]=l+W|0,n[se++]=u+z|0,n[se++]=h+Y|0,
n[se++]=d+Z|0,n[se++]=m+K|0,n[se++]=g+V|0,n[se++]=p+O|0,n[se++]=x+B|0,n[se++]=y+H|0,n[se++]=b+G|0,n[se++]=k+Q|0,n[se++]=T+ie|0}var Rr=Uint32Array.of(1634760805,857760878,2036477234,1797285236),At=new Uint32Array(8),rr=new Uint32Array(3),en=new Uint32Array(4),dy=en.subarray(1),tn=new Uint8Array(64),Pe=new Uint32Array(tn.buffer),
Pp=new Uint8Array(4096),_p=new Int32Array(Pp.buffer),_r=new Float64Array(18),Mn=new Uint32Array(4),Ml=new Uint8Array(16);function nt(r,e){return r[e]|r[e+1]<<8|r[e+2]<<16|r[e+3]<<24}var py=4294967294*64;function Lp(r){if(r>py)throw new Error("arx: counter overflow")}function Ip(r,e,t){r.length!==32&&dt(r,32,"arx key");for(let n=0;n<
8;n++)At[n]=nt(r,n*4);if(t){if(e.length!==24)throw new Error("arx: extended nonce must be 24 bytes");for(let n=0;n<4;n++)en[n]=nt(e,n*4);yo(Rr,At,dy,Pe,en[0]),At[0]=Pe[0]-Rr[0]|0,At[1]=Pe[1]-Rr[1]|0,At[2]=
Pe[2]-Rr[2]|0,At[3]=Pe[3]-Rr[3]|0,At[4]=Pe[12]-en[0]|0,At[5]=Pe[13]-en[1]|0,At[6]=Pe[14]-en[2]|0,At[7]=Pe[15]-en[3]|0,rr[0]=0,rr[1]=nt(e,16),rr[2]=nt(e,20)}else{if(e.length!==12)throw new Error("arx: \
nonce must be 12 or 16 bytes");rr[0]=nt(e,0),rr[1]=nt(e,4),rr[2]=nt(e,8)}}function Bp(r,e){let t=r.length,n=t-t%64,s=1;if(n>0)if(cr&&((r.byteOffset|e.byteOffset)&3)===0){let i=Cs(r),a=Cs(e),c=n/4;for(let f=0;f<
c;f+=16,s++){yo(Rr,At,rr,Pe,s);for(let l=0;l<16;l++)a[f+l]=i[f+l]^Pe[l]}}else for(let i=0;i<n;i+=64,s++){yo(Rr,At,rr,Pe,s),cr||Ns(Pe);for(let a=0;a<64;a++)e[i+a]=r[i+a]^tn[a]}let o=t-n;if(o>0){yo(Rr,At,
rr,Pe,s),cr||Ns(Pe);for(let i=0;i<o;i++)e[n+i]=r[n+i]^tn[i]}}function Cp(r){let e=r.length,t=0;if(e>=128&&cr){let o=e-e%32;if((r.byteOffset&3)===0)Al(_r,new Int32Array(r.buffer,r.byteOffset,o/4),o/4),
t=o;else{for(;t<o;){let i=Math.min(4096,o-t);Pp.set(r.subarray(t,t+i)),Al(_r,_p,i>>>2),t+=i}_p.fill(0)}}let n=e-e%16;for(;t<n;t+=16)Aa(_r,nt(r,t),nt(r,t+4),nt(r,t+8),nt(r,t+12));let s=e-n;if(s>0){Pe.fill(
0,0,4);for(let o=0;o<s;o++)tn[o]=r[n+o];Aa(_r,nt(tn,0),nt(tn,4),nt(tn,8),nt(tn,12))}}function Hp(r,e,t,n,s){let o=e?e.length:0,i=cr&&(r.length>=128||o>=128);if(s){for(let a=0;a<4;a++)Mn[a]=nt(s,16+a*4)>>>
0;Ol(_r,nt(s,0),nt(s,4),nt(s,8),nt(s,12),i)}else yo(Rr,At,rr,Pe,0),Mn[0]=Pe[4],Mn[1]=Pe[5],Mn[2]=Pe[6],Mn[3]=Pe[7],Ol(_r,Pe[0]|0,Pe[1]|0,Pe[2]|0,Pe[3]|0,i);o>0&&Cp(e),r.length>0&&Cp(r),Aa(_r,o|0,Math.
floor(o/4294967296)|0,r.length|0,Math.floor(r.length/4294967296)|0),Rp(_r,Mn,t,n)}function Np(r){At.fill(0),rr.fill(0),en.fill(0),Pe.fill(0),_r.fill(0),Mn.fill(0),r&&Ml.fill(0)}function Up(r){return r===
void 0?void 0:dt(r,void 0,"AAD").subarray(0,r.length)}function my(r){return(e,t,n,...s)=>(Us(s,!0),{encrypt(o,i){let a=Up(n),c=o.length;Lp(c);let f=Sl(c+16,i,e,t,a),l=f.subarray(0,c);try{Ip(e,t,r);let u=o;
return i&&qr(o,l)&&o.byteOffset<l.byteOffset&&(l.set(o),u=l),Bp(u,l),Hp(l,a,f,c),f}finally{Np(!1)}},decrypt(o,i){let a=Up(n),c=o.length-16;Lp(c);let f=Sl(c,i,e,t),l=o.subarray(0,c),u=o.subarray(c);try{
if(Ip(e,t,r),Hp(l,a,Ml,0),!di(u,Ml))throw new Error("invalid tag");let h=l;return i&&qr(l,f)&&l.byteOffset<f.byteOffset&&(f.set(l),h=f),Bp(h,f),f}finally{Np(!0)}}})}var Dp=pi({blockSize:64,nonceLength:12,tagLength:16,withAAD:!0},my(!1));var gy="00".repeat(64),wy=we(S,R(qe));function Ma(r){return{...r,entries:r.entries.slice(0,1)}}var Oa=class{to;#e;#t;constructor(e,t=new bt){this.to=e,this.#e=t.public;try{let n=gn.utils.toMontgomerySecret(
De(t.exportSeed()));this.#t=We(Eh.getSharedSecret(n,gn.utils.toMontgomery(De(e))))}catch{this.#t=null}}seal(e){if(!this.#t)return Ma(e);let t=e.entries.slice(1).map(({entry:c})=>c.signature),n=e.entries.
map((c,f)=>f?{...c,entry:{...c.entry,signature:gy}}:c),s=oe(wy,[E.submit({...e,entries:n}),t]),o=E.parcelKey({use:"parcel",shared:this.#t,receiver:this.to,salt:e.nonce}),a=Dp(De(o),new Uint8Array(12)).
encrypt(_t(oe(_,s.length),s));return{...e,entries:n,sealed:{from:this.#e,parcel:{salt:e.nonce,bytes:a}}}}};function Fp(r,{recovery:e,appointment:t,number:n,key:s,signature:o}){return[[r,E.appointment([r,e]),t],[e,E.certificate({user:r,number:n,key:s}),o]]}function jp({author:r,content:e,annex:{signer:t},signature:n},s,o){
let i=t.kind==="Certified"?t.value:null,a=[...i?Fp(r,i):[],...e.kind==="Certify"?Fp(e.user,e.certificate):[]],c=f=>!o.has(f.join())&&o.add(f.join());return[[i?.key??r,s,n],...a.filter(c)]}var yy={ReadOnly:"read_only",SlowS:"slow_s",NoCircles:"no_circles",Guarded:"guarded",Heir:"heir",Closed:"closed"};function Ta(r,e){let{content:t,version:n}=e;if(t.kind==="Create")return{...r,guarded:n>=
ut};if(t.kind==="Set"&&t.value.kind==="Rule"){let{kind:o,value:i}=t.value.value;return{...r,[yy[o]]:i}}return r.heir&&(t.kind==="PassOwnership"||ss(e)===r.heir)?{...r,heir:null}:r}function xy(r){if(r.
kind!=="Set")return["Message","Create","Join","SetName","SetProfile","Invite","Offer","Accept"].includes(r.kind);let{kind:e,value:t}=r.value;return e==="Name"||e==="Topic"||e==="Key"&&t!==null}function Tl(r){
return r.kind!=="Purge"?r.kind==="Set"&&r.value.kind==="RetentionS":r.ranges.reduce((e,{start:t,end:n})=>e+xe(n)-xe(t),0n)>A.purgePositions}function Ra(r){return r.kind!=="Set"?r.kind==="SetRole"||r.kind===
"PassOwnership":r.value.kind==="Rule"&&["Guarded","Heir","Closed"].includes(r.value.value.kind)}function qp(r,e,t){return r.closed&&xy(e)?"GroupClosed":r.read_only&&t==="Member"&&e.kind==="Message"?"R\
eadOnly":r.guarded&&t!=="Owner"&&Tl(e)?"Guarded":null}var _a=r=>[`Owner ${r}`,`Moderator ${r}`];function La({author:r,content:e}){return e.kind==="Expire"?`Retention ${e.retention_s}`:Tl(e)?`Eraser ${r}`:Ra(e)?`Owner ${r}`:e.kind==="Purge"||e.kind==="Set"?
`Moderator ${r}`:null}function $p(r,e){if(!e?.startsWith("Eraser"))return r.has(e);let t=n=>r.has(e.replace("Eraser",n));return t("Owner")||t("Moderator")&&r.has("Unguarded")}function Kp({author:r,content:e}){
if(e.kind==="Create")return e.history==="Full"?_a(r):[..._a(r),"Floor"];if(e.kind==="PassOwnership")return _a(e.user);if(e.kind==="SetRole")return e.role==="Moderator"?[`Moderator ${e.user}`]:[];let t=e.
kind==="Set"?e.value:null;return t?.kind==="RetentionS"&&t.value!==null?[`Retention ${t.value}`]:t?.kind==="Rule"?t.value.kind==="Guarded"&&!t.value.value?["Unguarded"]:[]:En(e)?["Floor"]:[]}function by(r,{
joined:e,joined_at:t}){return Kp(r).includes("Floor")&&ad(r)<e&&r.deadline<=t+A.deadlineS}function Wp(r,e,t,n,s){let[{group:o,records:i,tenures:a},c]=[r,e!==r.group],f=i[0]?.kind==="Genesis"?i[0].charter.
value:null,l=ld(c?e:f?.salt??""),h=(!c||l!==null||t?.floor===0n?n:[]).flatMap(({entry:p})=>p?.content.kind==="Purge"||p?.content.kind==="Expire"?[La(p)]:[]);if(t?.floor&&l==="Full"&&w(s.some(p=>by(p,t)),
"Warrant"),h.length===0&&s.length===0)return;let d=i.flatMap(p=>p.kind==="Owner"?[p.change.value.owner]:[]),m=new Set(c||!f?[]:[f.owner,...d].flatMap(_a));l===null&&m.add("Unguarded");let g=new Set(a.
map(({key:p})=>p));for(let p of s){let[{author:x,content:y},b]=[p,Kp(p)],k=()=>c?kn(o,p)===e:x===f?.owner,T=y.kind==="PassOwnership"&&c&&g.has(x);w(b.length>0&&(y.kind==="Create"?k():T||$p(m,La(p))),"\
Warrant");for(let v of b)m.add(v)}w(h.every(p=>$p(m,p)),"Warrant")}function Ia({stream:r,index:e,id:t}){return{stream:r,position:e,id:t}}function*Rl(r,e){for(let t=0;t<e&&r.left>0;t++){let n=r.left>=2?r.number(2):Number.POSITIVE_INFINITY;if(n>r.left)return yield null;
yield r.take(n)}}function zp(r){return r.kind!=="Withheld"&&r.changes[0]?.kind==="Settings"}function _l({entry:r},e){w(r?.content.kind!=="Expire"||r.content.retention_s===e.retention_s,"Entry")}var rn=class{chain;signed=[];isOwedASlot=!1;constructor(e){
this.chain=e}skip(e,t,n){w(n!=="Full"&&!this.isOwedASlot,"Skipped");let s=Ad(e,t);this.isOwedASlot=t.last.kind==="Id",w(s.stream===e.stream,"Head"),w(s.tenure===e.tenure,"Tenure");let o=s.messages===e.
messages||n==="Heads"&&s.messages>e.messages;return w(o&&s.roots.settings===e.roots.settings,"Skipped"),s}link(e,t,n=A.slots){return this.linkEach(e,[...Rl(new Bt(t),n+1)],n)}linkEach(e,t,n){w(t.length>=
1&&t.length<=n,"Range");let s=e,o=t.map(i=>{w(i,"Malformed");let a=Ge(Au,i);w(!(this.isOwedASlot&&zp(a)),"Skipped"),this.isOwedASlot=!1;let c=Od(s,a),{header:f}=c,[l,u]=[this.chain.tenures[s.tenure],this.
chain.tenures[f.tenure]];s=c.tip,w(l&&u,"Tenure");let[{stream:h,position:d},m,g]=[f,s.previous,s.roots.settings],p=a.kind!=="Withheld"&&a.changes.some(({kind:k})=>k==="Roster"),x=f.class!=="Message"&&
f.class!=="Purge"&&!zp(a),y={stream:h,position:Ce(u,d),index:d,id:m,header:f,settingsRoot:g,isSkippable:x,changesRoster:p};if(a.kind==="Withheld")return{...y,entry:null,purge:Ce(u,0n)+a.purge};let{content:b}=a.
entry;if(b.kind==="Loss"){let k=u.copied!==null&&u.number>l.number;w(k&&b.first_lost===Ce(l,d),"Tenure")}return this.checkEntry(a.entry,f),{...y,entry:a.entry,purge:a.kind==="Full"?null:Ce(u,0n)+a.purge}});
return this.signed.push(...o),{tip:s,commits:o}}checkEntry(e,t){let{content:n}=e,{group:s,tenures:o}=this.chain;if(w(e.version>=Nr&&e.version<=Dn,"Malformed"),w(fd(s,e,t),"Entry"),n.kind==="Loss"&&n.owner&&
w(t.stream===s&&n.owner.user===o[t.tenure]?.owner,"Entry"),w(!to(n)||e.author===o[t.tenure]?.key,"Author"),n.kind!=="Seal")return;let i=o[t.tenure+1];w(n.position===t.position&&n.previous===t.previous,
"Seal"),w(!i||n.server===i.server&&i.copied===null,"Seal")}walk(e,{span:t,skips:n}){let[s,o]=[[],new Bt(t.slots)],i=Ed(this.chain.group,e,t.opening);for(let c of Rl(new Bt(n),1/0)){w(c,"Malformed");let f=Ge(
ef,c),l=Math.min(Number(f.positions.start-i.tree.size),A.slots+1),u=this.linkEach(i,[...Rl(o,l)],A.slots-s.length);s.push(...u.commits),i=this.skip(u.tip,f,"Messages")}let a=this.link(i,o.take(o.left),
A.slots-s.length);return{tip:a.tip,commits:[...s,...a.commits],lastRun:i}}span(e,t,n=new Uint8Array){let{tip:s,commits:o}=this.walk(e.stream,{span:t,skips:n});return w(e.tree.descendsFrom(s.tree,t.closing),
"Head"),o}single(e,t){let[n,...s]=this.span(e,t);return w(n&&s.length===0,"Shape"),n}justify(e,t,n,s){w(n.purges.length<=s.length,"Shape");let o=n.purges.map(i=>this.single(e,i));Ll(s,o);for(let i of o)
i.settingsRoot===e.roots.settings&&_l(i,t);return o}warrant(e,t,n,s){Wp(this.chain,e,t,n,s);for(let o of s)this.signed.push({stream:e,entry:o})}async finish(){let{group:e}=this.chain,t=new Set,n=this.
signed.flatMap(({stream:s,entry:o})=>o?jp(o,Jt(e,s,o),t):[]);return w(await Li(n),"Author"),hd}};function Ll(r,e=[]){let t=new Map([...r,...e].map(n=>[n.index,n]));for(let n of r){if(n.purge===null)continue;
let s=t.get(n.purge-(n.position-n.index));w(s&&Gp(s,n),"Withheld")}}function Vp(r){let e=r.filter(({header:t})=>t.class==="Purge");return r.map(t=>{let n=t.entry&&e.find(s=>Ba(s,t));return n?{...t,entry:null,
purge:n.position}:t})}function Tn({entry:r},e){return r?.content.kind==="Add"?r.content.user===e?r.author:null:r?.content.kind==="Loss"?r.content.owner?.is_admitted&&r.content.owner.user===e?r.author:
null:r?.author===e&&["Create","Join","Accept"].includes(r.content.kind)?e:null}function Ba(r,e){return e.header.class==="Message"&&Gp(r,e)}function Gp(r,e){let{entry:t}=r,{position:n,header:s}=e;if(!t||
r.stream!==e.stream||r.index<=e.index)return!1;let{content:o}=t;switch(o.kind){case"Retract":return o.position===n&&E.author([t.author,o.salt_hash])===s.author;case"Purge":return o.ranges.some(({start:i,
end:a})=>i<=n&&n<a);case"Expire":return s.class!=="Message"?!1:n<o.before&&Math.min(s.time+o.retention_s,2**32-1)<=r.header.time;default:return!1}}function Xp(r,e,{head:t,known:n,page:s}){let o=s&&vy(r,e,s),i=t??o;return i?[n&&{start:n.header.position,before:n.peaks,ids:[Et(n.header).id],closing:n.closing},o].flatMap(c=>c?[{...c,header:i.header,
peaks:i.peaks}]:[]):[]}function vy(r,e,t){try{let{commits:n,lastRun:s}=new rn(r).walk(e,t),[o,i]=[s.tree.size,n.at(-1)?.header],a=n.filter(({index:u})=>u>=o).map(({id:u})=>u),c=u=>u.peaks.map(({hash:h})=>h),
[f,l]=[c(s.tree),c(Yp(s.tree,a.slice(0,-1)))];return i?{header:i,peaks:l,start:o,before:f,ids:a,closing:t.span.closing}:null}catch(n){if(n instanceof Le)return null;throw n}}function Yp(r,e){return e.
reduce((t,n)=>t.push(n),r)}function Zp({header:r,peaks:e,start:t,before:n,ids:s,closing:o}){let[i,a]=[dr.EMPTY.fill(r.position,e),dr.EMPTY.fill(t,n)];return!a||i?.root()!==r.tree?!1:i.push(Et(r).id).descendsFrom(
Yp(a,s),o)}function Ca({header:r,start:e,ids:t},{stream:n,position:s,id:o}){return n===r.stream&&(t[Number(s-e)]??o)!==o}function Jp(r){let e=Ge(jr,r),t=os.verify(e.group,e.records);if(e.kind==="Branches"){let{group:u,records:h,current:d}=t,[m,g]=[e.first,e.second].map(p=>t.followedBy([p])?.last);return w(m&&g,"Signatur\
e"),w(m!==g&&e.first.kind!=="Loss"&&e.second.kind!=="Loss","NoConflict"),{stream:u,position:BigInt(h.length),tenures:[d.number,d.number]}}if(e.kind==="Fork"||e.kind==="OtherPast"){let[u,h]=[na(t,e.first),
na(t,e.second)],d=e.kind==="Fork"?ky(u,h):Ey(u,h,e.past),[m,g]=[t.tenures[u.value.tenure],t.tenures[h.value.tenure]];return w(d&&m&&m.loss===g?.loss,"NoConflict"),{stream:d.stream,position:Ce(m,d.position),
tenures:[u.value.tenure,h.value.tenure]}}let n=na(t,e.statement),{tenure:s}=n.value,{stream:o,entry:i}=e.seal,a=i.content;w(a.kind==="Seal","NoConflict");let c=Jt(t.group,o,i);w(i.author===t.tenures[s]?.
key&&Ot(i.author,c,i.signature),"Signature");let f=Qt(n).find(u=>u.stream===o&&u.position>a.position);w(f,"NoConflict");let l=Ce(t.tenures[s]??t.current,f.position);return{stream:o,position:l,tenures:[
s,s]}}function ky(r,e){let t=Qt(e);return Qt(r).find(({stream:n,position:s,id:o})=>t.some(i=>i.stream===n&&i.position===s&&i.id!==o))}function Ey(r,e,t){let n=Et(t.header),s=e.value.heads.some(o=>pr(o,
n))&&Zp(t);return Qt(r).find(o=>s&&Ca(t,o))}var Sy=4096,Ha=class{first;latest;wasSet=!1;lie;constructor(e,t){this.first=e,this.latest=e,this.lie=t}set(e){this.latest=e,this.wasSet=!0}claim(e){e!==void 0&&(w(this.latest===void 0||this.latest===e,
this.lie),this.latest=e,this.wasSet||(this.first=e))}};function Qp({entry:r,settingsRoot:e}){if(!(r?.content.kind!=="Set"||r.content.value.kind!=="History"))return{isFull:r.content.value.value==="Full",
rootAfter:e}}function em(r,e){return r&&e?e.isFull===(r===e.rootAfter):void 0}var Na=class{tenure=0;edges=new Map;check(e,{state:{tip:t,settings:n},member:{floor:s,joined:o},page:i}){let[a,c]=[i[0],i.
at(-1)];if(!a||!c)return;this.tenure!==e.current.number&&this.edges.clear(),this.tenure=e.current.number;let[f,l]=[this.edges.get(a.header.previous),this.edges.get(c.id)],u=new Ha(f?.retentionS,"Entry"),
h=new Ha(f?.isFull,"Membership"),d=f?.root;for(let g of i){let[p,x]=[g.entry?.content,Qp(g)];if(p?.kind==="Create")for(let b of[u,h])b.set(void 0);h.claim(em(d,x)),x&&h.set(x.isFull),p?.kind==="Set"&&
p.value.kind==="RetentionS"&&u.set(p.value.value),p?.kind==="Expire"&&u.claim(p.retention_s),d=g.settingsRoot,d===t.roots.settings&&(u.claim(n.retention_s),h.claim(n.full_since!==null)),g.index===o&&o>
0n&&h.claim(s<o);let y=this.edges.get(g.id);u.claim(y?.retentionS),h.claim(y?.isFull),h.claim(em(d,y?.next))}this.edges.size>=Sy&&this.edges.clear();let m=Qp(a);this.edges.set(a.header.previous,{...f,
retentionS:u.first,isFull:h.first,next:m}),this.edges.set(c.id,{...l,retentionS:u.latest,isFull:h.latest,root:d})}};var Il=A.slots,Bl=class{last=null;users=new Set;check({header:e,entry:t,position:n,id:s},o){let{last:i,users:a}=this;if(i&&n<=i.position||((i?.id!==e.previous||e.class==="Seal"||a.size===Il)&&a.clear(),
this.last={position:n,id:s},!t))return;let[{author:c,content:f},l]=[t,ss(t)],u=La(t)!==null&&!(f.kind==="Set"&&f.value.kind==="Key");w(!(u&&a.has(c)&&c!==o),"Entry"),f.kind==="SetRole"&&f.role==="Memb\
er"?a.add(f.user):f.kind==="SetRole"||f.kind==="PassOwnership"?a.delete(f.user):f.kind==="Loss"?a.clear():l&&a.add(l)}},gr=class{entries=new Map;rights=new Map;deposed=new Map;settings=new Na;check(e,t){
for(let n of t){this.checkOnce(e,n),this.checkRight(e,n);let s=this.deposed.get(n.stream)??new Bl;this.deposed.set(n.stream,s),s.check(n,e.tenures[n.header.tenure]?.key)}}checkPage(e,t){this.check(e,t.
page),this.settings.check(e,t)}leave(e){this.rights.delete(e),this.deposed.delete(e)}checkOnce(e,{header:t,entry:n,position:s}){if(t.tenure!==e.current.number||n&&to(n.content))return;let o=`${t.tenure}\
 ${t.entry} ${t.author}`;w((this.entries.get(o)??s)===s,"Entry"),this.entries.set(o,s),this.entries.size>Il&&this.entries.delete(this.entries.keys().next().value)}checkRight(e,{header:t,entry:n,stream:s,
id:o}){t.position===0n&&!this.rights.has(s)&&this.rights.set(s,{last:t.previous,roles:new Map,retentionS:null,rules:Wc});let i=this.rights.get(s);if(i?.last===t.previous){if(n){let[a]=e.records,c=s===
e.group&&a?.kind==="Genesis"?a.charter.value.owner:void 0,f=n.author===e.tenures[t.tenure]?.key;w(Ay(i,n,c)||f&&Oy(i,n),"Entry"),Ty(i,n)}i.last=o,i.roles.size>Il&&this.rights.delete(s)}}};function Ay({
roles:r,retentionS:e,rules:t},{author:n,content:s},o=n){return s.kind==="Create"?n===o:s.kind==="Expire"?s.retention_s===e:qp(t,s,r.get(n)??"Member")?!1:Ra(s)?r.get(n)==="Owner":!My(s)||r.has(n)}function Oy({
roles:r,rules:e},{content:t}){if(t.kind!=="PassOwnership")return!1;let n=e.heir?e.heir===t.user:r.size===0||r.has(t.user);return![...r.values()].includes("Owner")&&n}function My(r){return r.kind==="Se\
t"?r.value.kind!=="Key":["Add","Offer","Kick","Ban","Unban","Invite","Revoke","Purge","PauseInvite","RateInvite"].includes(r.kind)}function Ty(r,e){let[{roles:t},{author:n,content:s},o]=[r,e,ss(e)];if(r.
rules=Ta(r.rules,e),o&&t.delete(o),s.kind==="Create"&&t.set(n,"Owner"),s.kind==="SetRole"&&s.role==="Member"?t.delete(s.user):s.kind==="SetRole"&&t.set(s.user,s.role),s.kind==="PassOwnership"&&t.has(n)&&
t.set(n,"Moderator"),s.kind==="PassOwnership"&&t.set(s.user,"Owner"),s.kind==="Loss"&&s.owner){for(let i of t.keys())t.set(i,"Moderator");t.set(s.owner.user,"Owner")}s.kind==="Set"&&s.value.kind==="Re\
tentionS"&&(r.retentionS=s.value.value)}var Ry=4096,Ua=class{receipts=new la;disputed=new Map;hindsight=new gr;proof=null;heads=new Map;record(e,t,n=[]){let{tenure:s}=t.value;for(let o of Qt(t))this.note(e,o,s,t);for(let o of n)this.note(e,
Ia(o),s,null);for(let o of this.heads.keys()){if(this.heads.size<=Ry)break;this.heads.delete(o)}}receive(e){let{tenure:t,verdicts:n}=e.value;for(let s of n)s.kind==="Committed"&&this.receipts.receive(
s.value,{...Et(s.value),tenure:t,isOwn:!0,statement:e})}beyondSeal({group:e,records:t},n,{stream:s,position:o,entry:i}){let a=n.statement??this.heads.get(`${s} ${n.position}`)?.statement;return!a||!i||
n.stream!==s||n.position<=o?null:oe(jr,{kind:"BeyondSeal",group:e,records:t,statement:a,seal:{stream:s,entry:i}})}keepProof(e,t,n){if(n.kind!=="Snapshot")return;let[{group:s,records:o},i]=[e,n.statement],
a=i.value.heads.flatMap(({stream:c},f)=>{let[l,u]=[n.streams[f],[t.get(c)??[],this.receipts.of(c)].flat()];return(l?Xp(e,c,l):[]).flatMap(h=>u.flatMap(d=>d.statement&&Ca(h,d)?[{first:d.statement,past:h}]:
[]))});for(let{first:c,past:f}of a.sort((l,u)=>u.first.value.tenure-l.first.value.tenure)){let l=oe(jr,{kind:"OtherPast",group:s,records:o,first:c,second:i,past:f});try{this.proof={evidence:l,tenures:Jp(
l).tenures};return}catch(u){if(!(u instanceof Le))throw u}}}clear(){this.hindsight=new gr;for(let e of[this.heads,this.disputed,this.receipts])e.clear()}forget(e,t){this.hindsight=new gr,this.receipts.
remove(e,n=>n.tenure===t);for(let[n,{signer:s}]of this.heads)n.startsWith(e)&&s===t&&this.heads.delete(n)}note({group:e,records:t},n,s,o){let{stream:i,position:a,id:c}=n;if(this.disputed.has(i))return;
let f=`${i} ${a}`,l=this.heads.get(f),u=l?.statement,h=m=>new Be(m&&o?oe(jr,{kind:"Fork",group:e,records:t,first:m,second:o}):null);if(l&&l.id!==c)throw h(u);let d=this.receipts.of(i).find(m=>m.position===
a&&m.id!==c);if(d)throw h(d.statement);u||this.heads.set(f,{id:c,signer:s,statement:o})}};var tm=120,rm=2;function ds(r){return r==="DeadlinePassed"||r==="DeadlineTooFar"}var Pa=class r{user;directory;router;sealer;ledger=new Ua;losses=new ha;time=new va;constructor(e,t,n){this.user=e,this.
directory=t,this.router=n}get chain(){return this.directory.chain}get breaks(){return this.directory.breaks}blank(){return new r(this.user,this.directory,this.router)}get userKey(){return this.user.key.
public}get timeLimitMs(){return this.user.timeLimitMs}get restsOnVouches(){return this.router.corroboration.hasTakenVouch&&!this.router.isRelayed}deadline(){return this.time.guess()+tm}isStale({entry:e}){
return e.deadline<this.time.guess()+tm/2}async ask(e,t,n){let s=typeof e=="function"?e:()=>e,{kind:o}=s(),i=["Open","Heads","Homes","HandOff"].includes(o)?"live":"history";for(let a=0;;){let c=await this.
exchange(i,n,h=>{let{ask:d,request:m}=this.sign(s(),h,this.deadline());return{request:m,async verify(g,p){if(p.kind!=="Verdicts"||p.value.value.verdicts[0]?.kind!=="Refused"){let b=await t(g,d,p);return{
statement:b.statement,value:b}}let{statement:x,verdict:y}=sa(g,d,p);if(w(y.kind==="Refused","Shape"),y.value==="WrongHome")throw new J(y.value);return{statement:x,refusal:Fr(y.value)}}}}),{answer:f,chain:l}=c.
value,u=l.current.record===this.directory.chain?.current.record;if(u&&"value"in f)return{...c,value:{...c.value,answer:f.value}};if(c.hangUp(),u&&"refusal"in f&&(!ds(f.refusal)||++a>rm))throw new J(f.
refusal)}}async submit(e,t,n=!1){return(await this.verdictsOn(e,t,n)).results}async turnFor(e,t){return ei((await this.verdictsOn([e],t,!1)).statement.value.verdicts[0])}seal(e){let t=this.directory.chain?.
current.key;return!t||e.entries.length<2?Ma(e):(this.sealer?.to!==t&&(this.sealer=new Oa(t)),this.sealer.seal(e))}async verdictsOn(e,t,n){let{value:s,hangUp:o}=await this.exchange("live",t,f=>{let l=this.
homeToBring(e,f),u={...this.address(f),nonce:Vt(16),entries:e,home:l,sealed:null},h=d=>n&&d.kind==="Verdicts"&&d.value.value.verdicts.length===1;return{request:{kind:"Submit",value:n&&this.directory.isRelay(
f)?this.seal(u):u},verify:(d,m)=>Td(d,h(m)?Ma(u):u,m)}});o();let{answer:i,chain:a,breaks:c}=s;c===this.breaks&&this.ledger.receive(i.statement);for(let[f,l]of i.statement.value.verdicts.entries()){let[
u,h]=[e[f],l.kind==="Committed"?l.value:null],d=h&&a.tenures[h.tenure];d&&u?.entry.author===this.userKey&&this.losses.noteOwn(d.record,Ce(d,h.position),h.time,u)}return i}async presentKey(e){for(let t=0;;t++){
let{value:n,hangUp:s}=await this.exchange("live",e,a=>{let{ask:c,request:f}=this.sign({kind:"Heads"},a,this.deadline(),this.user.key.certificate),l=u=>u.kind==="Verdicts"&&u.value.value.verdicts.length>
0;return{request:f,verify:(u,h)=>(l(h)?sa:as)(u,c,h)}});s();let[o]=n.answer.statement.value.verdicts,i=o?.kind==="Refused"?Fr(o.value):null;if(!i||i==="WrongHome"||i==="WrongKey")return{later:Jc(o,"Wr\
ongKey"),mayRead:!i};if(!ds(i)||t===rm)throw new J(i)}}askTime(e,t){return this.attempt(this.timeQuestion(e),e,t)}async learnTime(e){(await this.exchange("live",{signal:e},t=>this.timeQuestion(t))).hangUp()}timeQuestion(e){
let{ask:t,request:n}=this.sign({kind:"Open",joins:[],wants:[],tail:null,home:null},e,0);return{request:n,verify:(s,o)=>sa(s,t,o)}}sign(e,t,n,s=this.user.key.credential){let{key:o}=this.user,i=e.kind===
"Open"?{...e,home:this.homeToBring(e.joins,t)}:e,a=Vt(16),c=E.nonce(a).slice(0,32),f={...this.address(t),nonce:c,user:o.public,via:t,expires:n,operation:i,certificate:s};return{ask:f,request:{kind:"As\
k",ask:o.signed(E.ask,f),secret:a}}}homeToBring(e,t){let{homeHint:n}=this.user;return!t&&e.some(({entry:s})=>cd(s.content)===n?.server)?n:null}address(e){let{group:t,tenure:n,chain:s}=this.directory;return{
group:t,tenure:n,record:e?null:s?.tenures[n]?.record??null}}async exchange(e,t,n){let s=await this.router.exchange(e,t,(c,f)=>this.attempt(n(c),c,f));this.directory.isKnownAtHome||=s.isViaHome;let{answer:o,
chain:i,breaks:a}=s.value;try{a===this.breaks&&this.ledger.record(i,o.statement)}catch(c){throw s.hangUp(),c}return this.time.set(o.statement.value.time),s}attempt({request:e,verify:t},n,s){let{directory:o}=this,
{tenure:i,chain:a,breaks:c}=o,f=async d=>{let m=fa(d);m.kind==="Chain"&&o.learn(m.value,a?.current.server);let g=m.kind==="Verdicts"?m.value:"statement"in m?m.statement:null;if(o.tenure>i&&(g?.value.tenure??
i)<o.tenure||c!==o.breaks)return null;let p=o.usable;if(m.kind==="Chain"&&p&&p.current.record!==a?.current.record)return null;if(!p||m.kind==="Chain")throw new ur;return{answer:await t(p,m),chain:p,breaks:c}};
if(!n)return{request:e.kind==="Ask"?{kind:"Ask",value:e.ask}:e,accept:f};let l=a&&!o.isKnownAtHome&&a.records.length<=A.handedRecords,u=Math.min(Math.max(s,0),2**32-1),h=l?o.known:null;return{request:{
kind:"ViaHome",lookup:o.lookup(n),request:e,time_left_ms:u,chain:h},accept:f}}};var _y={Declined:"the target server declined the group",Stalled:"the target server could not be reached, or stalled",CopyFailed:"the target server's copy did not verify",Incompatible:"the target serve\
r speaks another wire version than the group's authority",NoRoom:"the target server has no room for the group",Clocks:"the servers' clocks rule it out"},Rn=class extends Error{outcome;name="HandoffFai\
led";constructor(e){super(`the handoff was abandoned: ${_y[e.kind]}; check with the target's operator and order it again`),this.outcome=e}},Cl=class extends Error{name="HandoffUnknown";constructor(e){
super("the handoff may or may not go on; order it again, or see who governs",{cause:e})}};async function Fa(r,e,t){let{chain:n,homes:s}=await wo(r,e,()=>$t(r)),o=n.current.server===e.server&&t!=="NewT\
enure",i=n.current;if(o)await Hl(r,n,e);else{let a=kp(r.user,s),c=t==="MoveDespiteLoss"?a:await Ep(r,a,n.current.number);i=await new Da(r,n,e).carryOut(c)}r.directory.expect(0,[e]);try{return await wo(
r,e,()=>r.requester.learnTime(ce())),i}catch(a){throw o||a instanceof Be?a:new bn(a)}finally{await Ly(r,s)}}async function Hl(r,e,t){await new Da(r,e,t,Te).ask(null,ce())}var Da=class{parts;chain;target;tenure;order;constructor(e,t,n,s=n.
server){this.parts=e,this.chain=t,this.target=n,this.tenure=t.tenures.length,this.order=tr(e.user,t).signed(E.order,{...ho(t),tenure:this.tenure,server:s})}async carryOut(e){let t=await this.attempt(e).
catch(s=>s),n=this.parts.directory.chain?.tenures[this.tenure];if(n?.server!==this.target.server)throw t??new J("StaleChain");if(n.copied!==null)throw new J("StaleChain");return n}async ask(e,t){let[{
directory:n,requester:s},{order:o,target:i}]=[this.parts,this],a=()=>{if(n.tenure>=this.tenure)throw new J("StaleChain");return{kind:"HandOff",order:o,target:i,attempt:e}},{value:c,hangUp:f}=await s.ask(
a,zd,{signal:t,kind:"Direct"});f();let{verdict:l}=c.answer;if(l.kind==="Handoff")throw new Rn(l.value);return l.value}async attempt(e){let{parts:t,chain:n,target:s,tenure:o}=this,i=await this.ask(null,
ce());if(s.server===n.current.server)return this.outcomeOf(i,ce());let a=await this.mandate(i,e);a||t.directory.expect(0,[s]);try{return await pt(f=>[this.outcomeOf(i,f),Sp(t,o,s,f)],1/0,ce())}catch(c){
if(t.directory.tenure>=o||!nm(c))throw c;if(!a)await this.mandate(i,null);else if(c instanceof Rn&&c.outcome.kind==="Declined"){if(rt(a,"Full"))throw new Rn({kind:"NoRoom"});if(!(a instanceof Fe))throw new Rn(
{kind:"Stalled"})}throw c}}mandate(e,t){let{parts:n,chain:s,target:o}=this,i={server:o.server,group:s.group,records:s.records,attempt:e,terms:t},a=tr(n.user,s).signed(E.mandate,i);return wt(er(n,o),{kind:"\
Mandate",value:a},"Done",n.user.timeLimitMs).then(()=>null,c=>c)}async outcomeOf(e,t){for(;;)try{await this.ask(e,t).catch(n=>{if(n instanceof ne)return this.ask(null,t);throw n})}catch(n){if(nm(n)||n instanceof
Be)throw n;if(!(n instanceof ne&&await Ap(this.parts,this.tenure,this.target)))throw new Cl(n)}}};function nm(r){return r instanceof Rn||r instanceof J&&!ds(r.refusal)}async function Ly(r,e){let[{user:t,
directory:n},s]=[r,await mr(r)];if(s.owner!==t.key.public)return;let o=[...n.sourceLinks(),...e.map(c=>er(r,c)),...t.home?[t.home]:[]],i=new Map(o.map(c=>[c.server,c]));i.delete(s.current.server);let a=[
...i].map(([c,f])=>{let l=tr(t,s).signed(E.endorsement,{server:c,group:s.group,chain:n.known});return qt(({signal:u})=>f.call({kind:"Endorse",value:l},{signal:u}),Sa,ce())});await Promise.all(a)}async function ja(r,e){e&&r.directory.expect(0,[e]);try{return await(e?wo(r,e,()=>Nl(r)):Nl(r))}catch{let t=e?er(r,e):pa(r);return xo(r,t,await Qr(r,t).catch(()=>mr(r)))}}async function xo(r,e,t,n=t){
let{user:s,directory:o}=r,i=tr(s,t).signed(E.lossOrder,Iy(t,e.server,n)),[a,c]=[{skipped:0,records:t.records,card:null},ma(s,E.lossOrder(i.value))],f={kind:"Reopen",chain:a,order:i,cosignature:c},{value:l}=await wt(
e,f,"Chain",s.timeLimitMs).catch(d=>{throw rt(d,"Stopped")?new gt:d}),u=t.rival(l)?.chain;if(u&&t.contest(u)!=="Wins"&&!i.value.overrules)return xo(r,e,t,u);let h=o.learn(l,e.server);if(h.last===t.last)
throw new Fe({kind:"NotAllowed"});return h.current.copied!==null&&!t.has(h.current.record)?Nl(r):xo(r,e,h)}function Iy(r,e,t){let n=r.hashes.findIndex((i,a)=>i!==(t.hashes[a]??i)),s={version:ir,group:r.
group,after:r.lastStrong,server:e,overrules:null};if(n<0)return s;let o=oe(R(mt),r.records.slice(n));return{...s,after:t.lastStrong,overrules:{shared:n,records:o,owner:r.owner,...r.provisions}}}async function Nl(r){
return await r.requester.learnTime(ce()),(await mr(r)).current}async function sm(r,e){let t=On(r.user,(await $t(r)).chain);if(t.provisions.has_standing_order===e)return;if((await hs(r,t,{kind:"Standin\
gOrder",value:e})).provisions.has_standing_order!==e)throw new J("StaleChain")}async function im(r,e){let[{user:t,directory:n},{chain:s,homes:o},i]=[r,await $t(r),e?.server??null],a=!e||`${o[0]?.addresses}`==`${e.addresses}`;if(On(t,s).provisions.standby===i&&a)return;let c=await hs(
r,s,{kind:"Standby",value:i},e);if(c.last===s.last&&(n.card&&await Hl(r,s,n.card.value.hint),e))throw new Fe({kind:"NotAllowed"});if(c.provisions.standby!==i)throw new J("StaleChain");e&&n.expect(0,[e])}
async function am(r){let{user:e}=r,{group:t,records:n,provisions:s}=On(e,await mr(r));if(!s.standby)return null;let o=await fm(r,s.standby),i={skipped:0,records:n,card:null},a=e.key.first.signed(E.endorsement,
{server:o.server,group:t,chain:i}),c={kind:"Lag",word:a,cosignature:ma(e,E.endorsement(a.value))};return{server:o,lagS:(await wt(er(r,o),c,"Lag",e.timeLimitMs)).value}}async function cm(r,e){let{user:t,
directory:n}=r,s=e??await fm(r,om(await mr(r)));n.expect(0,[s]);let[o,i]=[er(r,s),n.chain],a=i?.owner===t.key.public&&om(i)===s.server,c=On(t,a?i:await Qr(r,o));if(c.provisions.standby===s.server)return xo(
r,o,c);if(c.current.server===s.server)return ja(r,s);throw new J("NoSuchTarget")}function om({provisions:r,current:e,records:t}){let s=t.flatMap(o=>o.kind==="Amendment"?[o.amendment.value.change]:[]).
some(({kind:o,value:i})=>o==="Standby"&&i===e.server);return r.standby??(e.copied!==null&&s?e.server:null)}async function fm(r,e){if(!e)throw new J("NoSuchTarget");let t=s=>s.server===e,n=r.directory.
hints.find(t)??(await $t(r)).homes.find(t);if(!n)throw new J("StaleChain");return n}var qa=class extends xa{handOff(e){return Fa(this.parts,e,"NewTenure")}moveTo(e){return Fa(this.parts,e,"Move")}moveDespiteLoss(e){return Fa(this.parts,e,"MoveDespiteLoss")}finishHandoff(e){return El(
this.parts,e)}async passOwnership(e,t){let n=e===this.id?(await $t(this.parts)).chain:null,s=n&&tr(this.parts.user,n).signed(E.ownerChange,{...ho(n),owner:t});return this.write(e,{kind:"PassOwnership",
user:t,record:s})}protectOwnership(){return po(this.parts)}setStandby(e){return im(this.parts,e)}standby(){return am(this.parts)}rescue(e){return cm(this.parts,e)}reopen(e){return ja(this.parts,e)}setStandingOrder(e){
return sm(this.parts,e)}};var $a="ff".repeat(32);function bo(r){return BigInt(`0x${r}`)}function lm(r){return r===$a?null:(bo(r)+1n).toString(16).padStart(64,"0")}function _n(r,e,t,n,s=o=>o){let i=(Array.isArray(n)?n.map(h=>({
first:h,last:h})):[n]).map(({first:h,last:d})=>[bo(h),bo(d)]),a=(h,d,m)=>h.filter(([g,p])=>d<=p&&m>=g),c=E.mapLeaf(r),f=[],l=0;function u(h,d,m){let g=e[l++];if(!g)return null;let p=a(m,h,d);switch(g.
kind){case"Empty":return Te;case"Pruned":return p.length>0?null:g.value;case"Leaf":{let x=bo(E.mapPath(g.key));return x<h||x>d?null:(a(p,x,x).length>0&&f.push([g.key,g.value]),c([g.key,s(g.value)]))}case"\
Branch":{if(h===d)return null;let x=(h+d)/2n,y=u(h,x,p),b=y&&u(x+1n,d,p);return y&&b&&E.mapBranch([y,b])}}}return u(0n,bo($a),i)===t&&l===e.length?f:null}function um(r,e,t,n){let{operation:s}=e;w(n.kind==="Listing"&&s.kind==="List","Shape");let o=Mr(r,E.ask(e),n.statement),{heads:i}=o.value,{header:a,roots:c,through:f,rows:l}=n,u=Et(a);w(i.length===1&&
pr(u,i[0])&&u.stream===s.stream,"Head"),w(E.state(c)===a.state,"Link.Roots"),w(l.kind===t,"Shape");let h={first:s.from,last:f},d=l.kind==="Roster"?By(_n(Ur,l.value,c.roster,h,eo)):l.kind==="Bans"?_n(N,
l.value,c.bans,h):_n(Ko,l.value,c.invites,h);return w(d,"Rows"),w(d.length>0||f===$a,"Range"),{statement:o,head:u,rows:d,next:lm(f)}}function By(r){return r?.every(([,e])=>Xr(e.naming))?r:null}function hm(r,e,t){let[{operation:n},{statement:s,verdict:o}]=[e,Zr(r,e,t)];w(n.kind==="Offers"&&o?.kind==="Offers","Shape");let i=o.value,a=({circle:c,name:f},l)=>c>(i[l-1]?.circle??n.after)&&Xe(f,A.
streamNameBytes);return w(i.every(a),"Shape"),{statement:s,offers:i,next:i[A.offers-1]?.circle??null}}function dm(r,e,t){w(t.kind==="Verdicts","Shape");let n=Mr(r,E.ask(e),t.value),{heads:s,verdicts:o}=n.value,[{operation:i},[a]]=[e,o];w(s.length===0&&o.length===1,"Shape"),w(i.kind==="Seal"&&a?.kind===
"Seal","Shape");let[{stream:c,tenure:f},l]=[i,a.value];return l?(w(l.content.kind==="Seal"&&l.author===r.tenures[f]?.key,"Seal"),w(Ot(l.author,Jt(r.group,c,l),l.signature),"Seal"),{statement:n,seal:{stream:c,
position:l.content.position,entry:l}}):{statement:n,seal:null}}function Ul(r,e){let{members:t}=r.roots,n=r.tree.size-r.messages-t;return{head:oo(r),settings:e,members:t,edits:n<0n?0n:n,tip:r}}function Ka(r){return r.kind==="Read"?r.value:r.kind==="Members"?r.want:
null}async function vo(r,e,t,n){let{operation:s}=e,o=Ka(s);w(n.kind==="Snapshot"&&(s.kind==="Open"||o),"Shape");let i=Mr(r,E.ask(e),n.statement),{heads:a}=i.value,c=i.value.verdicts.at(-1),f=c?.kind===
"Pages"?c.value:null,l=i.value.verdicts.slice(0,f?-1:void 0),u=l.at(-1),h=new Map(u?.kind==="Returns"?u.value:[]);u?.kind==="Returns"&&l.pop();let d=s.kind==="Open",m=new Map((d?s.wants:o?[o]:[]).map(
v=>[v.stream,v]));w(l.length===(d?s.joins.length:0),"Shape");let g=l.map(v=>(w(v.kind==="Joined"||v.kind==="Refused","Shape"),v.kind==="Refused"?Fr(v.value):null));w(new Set(a.map(v=>v.stream)).size===
a.length&&n.streams.length===a.length,"Shape"),d?w((a[0]?.stream??r.group)===r.group,"Shape"):w(a.length===1&&a[0]?.stream===o?.stream,"Shape");let p=new rn(r),x=0,y=n.streams.map((v,D)=>{let{tip:U,commits:X}=Uy(
r,p,v,a[D]),W=m.get(U.stream);w(Xi(v.settings)===U.roots.settings&&Xr(...v.settings.namings),"Settings");let z=new vn(v.settings.losses,Ce(r.current,0n));w(z.fits(U.tree.size),"Settings");let Y=Py(e.user,
U,v),Z=s.kind==="Members"?s.users.map(Q=>E.mapPath(Q)):null,K=Z?_n(Ur,v.membership,U.roots.roster,Z,eo):[];w(K?.every(([,Q])=>Xr(Q.naming)),"Rows");let V=h.get(U.stream);w(V===void 0||Y.floor<=V&&V<Y.
joined,"Membership");let B=d&&(U.stream===r.group||(W?.known??null)!==null)?Fy(r,p,U,v):null;jy(U,Y,v,t.get(U.stream));let H=X??(v.page?p.span(U,v.page.span,v.page.skips):[]),G=v.page?p.justify(U,v.settings,
v.page,H):[];new gr().checkPage(r,{state:{tip:U,settings:v.settings},member:Y,page:H});for(let Q of H)Dy(r,Q,e.user,Y,v.settings),w(Q.position===z.position(Q.index),"Seal");return(v.page||x<A.pagesWeight)&&
qy(H,W?.window??Or(0),Y.floor,U.tree.size),p.warrant(U.stream,Y,[...H,...G],v.warrants),v.page&&(x+=Ny(v.page)),{tip:U,settings:v.settings,member:Y,rows:K??[],numbering:z,seal:B,page:H}});w(Cy(y.map(({
page:v})=>v))===f,"Pages");let b=await p.finish(),k=y.map(({tip:v,settings:D,member:U,rows:X,numbering:W,seal:z,page:Y})=>({state:Ul(v,D),member:U,rows:X,numbering:W,firstJoined:h.get(v.stream)??U.joined,
seal:z&&b(z),page:Y.map(Z=>b(Hy(Z,W)))})),T=k.length===un;return{statement:i,refusals:g,streams:k,mayOmitCircles:T,disputed:[]}}function pm(r,e){let t=r.streams.filter(e).map(({state:n})=>n.head.stream);
return{...r,streams:r.streams.filter(n=>!e(n)),disputed:t}}function Cy(r){let e=r.map(t=>{let n=t.flatMap(({purge:o},i)=>o===null?[]:[[BigInt(i),xe(o)]]),s=t.flatMap(({index:o},i)=>{let a=t[i+1]?.index??
o;return a>o+1n?[[o+1n,a]]:[]});return t[0]?{start:t[0].index,count:BigInt(t.length),withheld:n,skipped:s}:null});return e.some(Boolean)?E.pages(e):null}function Hy(r,e){return r.purge===null?r:{...r,
purge:e.position(xe(r.purge))}}function Ny({span:r,skips:e,purges:t}){return[r,...t].reduce((n,{slots:s})=>n+s.length+1536,e.length)}function Uy(r,e,t,n){let s=i=>{w(i&&pr(Et(i),n),"Head"),w(Sn(i)===r.
current.number,"Tenure")};if(t.head){let{header:i,peaks:a,roots:c}=t.head;return s(i),{tip:Jf(r.group,i,dr.EMPTY.fill(i.position,a),c)}}w(n&&t.page?.span.closing.length===0,"Head");let o=e.walk(n.stream,
t.page);return s(o.commits.at(-1)?.header),o}function Py(r,{roots:e,tree:t},{settings:n,membership:s}){let o=E.mapPath(r),i=_n(Ur,s,e.roster,{first:o,last:o},eo)?.[0]?.[1];w(i&&Xr(i.naming)&&i.floor<=
i.joined&&i.joined<t.size,"Membership");let a=n.full_since;return w(a===null||a>i.joined||i.floor===a,"Membership"),i}function Dy(r,e,t,n,{seal:s}){let[{index:o,header:i},a,c]=[e,e.entry?.content,r.current.
number];if(o===n.joined)w(i.time===n.joined_at&&Tn(e,t),"Membership");else if(o===n.floor){let h=a?.kind==="Set"&&a.value.kind==="History"&&a.value.value;w((a?.kind==="Create"?a.history:h)==="Full","M\
embership")}let f=e.position>=Ce(r.current,0n),[l,u]=s===null?[f,f]:[o>s,o>=s];w(l===i.tenure>=c&&u===Sn(i)>=c,"Seal")}function Fy(r,e,t,{seal:n,settings:s}){let o=r.current.number;if(!n)return w(s.seal===
null&&(t.stream!==r.group||o===0||r.current.copied!==null),"Seal"),null;let i=e.single(t,n),{header:a}=i;return w(a.class==="Seal"&&Sn(a)===o&&a.position===s.seal,"Seal"),i}function jy(r,e,{known:t},n){
if(!n||(w(n.position<r.tree.size,"Rollback"),n.position<e.floor||pr(oo(r),n)))return;w(t&&n.position<r.tree.size-1n&&pr(Et(t.header),n),"Fork");let s=dr.EMPTY.fill(n.position,t.peaks);w(s?.root()===t.
header.tree&&r.tree.descendsFrom(s.push(n.id),t.closing),"Fork")}function qy(r,e,t,n){let{start:s,end:o}=is(e,t,n),[i,a]=[r[0]?.index,r.at(-1)?.index];if(i===void 0||a===void 0){w(s===o,"Range");return}
w(so(e)||a-i+1n===BigInt(r.length),"Skipped"),w(s<=i&&a<o,"Range"),w(no(e)?i===s:a===o-1n,"Range"),w(r.filter(({header:c})=>c.class==="Message").length<=e.count,"Range")}async function Pl(r,e,t){let[{head:n},{joined:s}]=[r.state,r.member],o=m=>m.find(({index:g})=>g===s),[i,{stream:a}]=[o(r.page),n],c=i&&Tn(i,e.userKey);if(c)return c;let{breaks:f}=e,l=async(m,g,p)=>{let{
statement:x,streams:y}=await vo(m,g,new Map(f===e.breaks?[[a,n]]:[]),p),b=o(y[0]?.page??[]),k=b&&Tn(b,g.user);return w(k!==null,"Membership"),{statement:x,admitter:k}},u={stream:a,known:n.position,window:{
kind:"From",start:s,count:1}},{value:h,hangUp:d}=await e.ask({kind:"Read",value:u},l,{signal:t});if(d(),!h.answer.admitter)throw new J("NoAccess");return h.answer.admitter}function Dl(r){return r instanceof Le&&["Rollback","Fork"].includes(r.failure)}function mm(r,e){return r instanceof ne&&Yt(r.errors).some(t=>t instanceof Le&&t.failure===e)}function Fl(r){return r instanceof
Be||r instanceof ne&&Yt(r.errors).some(Dl)}var ko=class extends Error{};async function gm(r,{readAt:e,sealOf:t}){let{state:n,member:s,page:o}=await e(r.position);if(r.position<s.floor||o.some(({id:h})=>h===
r.id))return null;let i=async h=>(await e(h)).page.find(({index:d})=>d===h),[a,c]=[s.floor,n.head.position];for(;a<c;){let h=(a+c)/2n,d=await i(h);if(!d)return null;Sn(d.header)>r.tenure?c=h:a=h+1n}if(a===
s.floor){let h=await t(r.tenure);if(!h||h.position>=s.floor)throw new ko;return h}let f=await i(a);if(f?.entry?.content.kind!=="Seal"||f.header.tenure!==r.tenure||(await i(a-1n))?.id!==f.header.previous)
return null;let l={stream:f.stream,position:a,entry:f.entry};if(r.position>a)return l;let u=await i(r.position);return u&&u.id!==r.id?l:null}function wm({value:r,signature:e}){let t=sf(r.heads).slice(0,-1),n=new Map(r.heads.map(({id:s},o)=>[s,o]));return({id:s})=>{let o=n.get(s);if(o===void 0||t.length===0)return;let i=t.map((c,f)=>c[o>>f^
1]??Te),a=[...r.verdicts,{kind:"Among",index:o,siblings:i}];return{value:{...r,heads:r.heads.slice(o,o+1),verdicts:a},signature:e}}}var Wa=2*un,$y=3*Wa;function ym(r,e){let t=r.hidden();t.sort(([o],[i])=>+(o?.stream===e)-+(i?.stream===e));let n=t.flat().filter(({isOwn:o})=>o),s=t.map(o=>o.filter(({isOwn:i})=>!i)).filter(o=>o.length>
0);for(let o of n.slice(0,-Wa))jl(r,[o]);for(let o of s.slice(0,-Wa))jl(r,o);Ky(r,s.slice(-Wa))}function xm(r,e){let t=new Map;for(let n of r.hidden().flat()){let s=n.statement;if(!(!s||s.value.heads.
length<2)){if(!t.has(s)){let o=e.tenures[s.value.tenure]?.key;t.set(s,o&&vt(o,E.statement,s)?wm(s):null)}n.statement=t.get(s)?.(n)??s}}}function Ky(r,e){let t=e.reduce((n,s)=>n+s.length,0);for(let n of e.
sort((s,o)=>o.length-s.length)){let s=n.slice(0,-1),o=s.at(-1);if(t<=$y||!o)return;let i=s.reduce((c,{tenure:f})=>Math.max(c,f),0),a=r.floor(o.stream);jl(r,s),r.add({stream:o.stream,position:o.position,
id:Te,tenure:i}),r.setFloor(o.stream,a),t-=s.length-1}}function jl(r,e){let t=new Set(e);e[0]&&r.remove(e[0].stream,n=>t.has(n))}var ps=class{limitMs;running=null;failure=null;constructor(e){this.limitMs=e}async untilDone(e,t,n=performance.now()){let s=!1;for(let o=e();o;o=e()){let[i,a]=[o,this.failure&&this.failure.at>=n?this.
failure:null],c=a?n+this.limitMs-performance.now():1/0,f=l=>[(this.running??this.run(i(l))).then(()=>!0)];if(c<=0||!await pt(f,c,t))throw a?.error;s=!0}return s}run(e){let t=n=>{this.running=null,n instanceof
ne?this.failure={at:performance.now(),error:n}:n===void 0&&(this.failure=null)};return this.running=e.then(()=>t(),t),e}};var Wy=1e3,zy=1e3,km=Or(0),bm={joins:[],tail:null,expected:[],windowOf:()=>km},Va=class r{requester;cursors;heads=new Map;unasked=new Set;admitted=new Map;merged=new WeakSet;rewinds=0;tailing=!1;checks;pageSlotsMax=A.
slots;constructor(e,t=new fs){this.requester=e,this.cursors=t,this.checks=new ps(e.timeLimitMs)}saved(){let e=i=>[...i].filter(a=>this.lasts(a)),[t,n]=[e(this.heads.values()),e(this.requester.ledger.receipts.
all())],s=n.filter(({isOwn:i})=>i).map(({id:i})=>i),o=new Set([...t,...n].flatMap(({statement:i})=>i??[]));return{heads:t,receipts:n,own:s,statements:[...o]}}restore(e){let{heads:t,receipts:n}=go(e);for(let s of t)
this.hold(s);for(let s of n)this.requester.ledger.receipts.add(s)}merge(e){let[{heads:t,receipts:n},s]=[go(e),this.requester.ledger.receipts],o=({stream:i,position:a,tenure:c,id:f})=>{let l=this.heads.
get(i);return(!l||a>l.position&&c>=l.tenure)&&!s.of(i).some(h=>h.id===f)};for(let{stream:i,position:a}of t)s.remove(i,c=>this.merged.has(c)&&c.position<a);for(let i of[...t,...n].filter(o))this.merged.
add(i),s.add(i)}lasts({stream:e,isOwn:t=!1}){return t||!this.unasked.has(e)}has(e){return this.heads.has(e)||this.requester.ledger.receipts.of(e).length>0}hold(e,t,n=[]){let{receipts:s}=this.requester.
ledger,o=this.heads.get(e.stream),i=({id:a})=>a===e.id||a===t?.id||n.some(c=>c.id===a);s.remove(e.stream,i),!o||i(o)?this.heads.set(e.stream,e):s.add(e)}hide(e,t){let{receipts:n}=this.requester.ledger,
s=this.heads.get(e);if(s&&s.position<t&&(this.heads.delete(e),n.add(s)),n.remove(e,o=>o.position<t&&!this.lasts(o)),t===Tr){for(let o of[this.unasked,this.admitted])o.delete(e);this.requester.ledger.hindsight.
leave(e)}n.setFloor(e,t)}snapshotOf({expected:e,windowOf:t,joins:n,tail:s},o){let i=[...new Set([...this.heads.keys(),...e])],a=()=>i.map(c=>this.want(c,t(c)));return this.snapshot(()=>({kind:"Open",joins:n,
wants:a(),tail:s,home:null}),o)}async open(e,t){let{disputed:n}=this.requester.ledger;for(let[s,o]=[new Set(n.keys()),this.rewinds];;)try{return await this.confirmed(e,t)}catch(i){let a=[...n.keys()].
filter(c=>!s.has(c));if(a.length===0||!Fl(i)||this.rewinds>o)throw i;for(let c of a)s.add(c)}}async confirmed(e,t,n=[]){let s=await this.snapshotOf(e,t),{streams:o,statement:i}=s.value.answer;for(let a of o){
let{stream:c}=a.state.head;try{this.has(c)||await this.admit(a,i,t.signal),await this.checkReceipts(a,t.signal);let f=e.windowOf(c);no(f)&&await this.checkFloor(a,f,t.signal)}catch(f){if(s.hangUp(),!za(
f)||n.includes(c))throw f;return this.confirmed(e,t,[...n,c])}}return s}async admit(e,t,n){let{head:s}=e.state;await Pl(e,this.requester,n)!==this.requester.userKey&&this.unasked.add(s.stream),this.hold(
{...s,tenure:t.value.tenure,statement:t},void 0,e.page)}async probe(e){let{value:t,hangUp:n}=await this.open(bm,{signal:e});return n(),t.answer}async read(e,t,n,s=!1){let o=[..."start"in t?[t.start]:[],
..."end"in t?[t.end]:[]];for(let i=0;i<3;i++){let a=this.requester.losses.numbering(e),c=await this.readIndexes(e,Zf(t,f=>a.index(f)),n,s);if(o.every(f=>c.numbering.index(f)===a.index(f)))return c}throw new ne(
[new tt("the group's authority",new Le("Settings"))])}async readIndexes(e,t,n,s){let o=await this.readPage(e,t,n,s);return await this.checkReceipts(o,n),await this.checkFloor(o,t,n),o}async checkFloor(e,t,n){
let[{stream:s,position:o},{floor:i,joined:a}]=[e.state.head,e.member];t.kind==="MessagesBefore"&&e.page.length>0||i<=is(t,0n,o+1n).start||this.admitted.get(s)===a||(await Pl(e,this.requester,n),this.admitted.
set(s,a))}async makeRoomForReceipt(e,t,n){let{receipts:s}=this.requester.ledger,o=()=>{let i=s.floor(e);return s.within(e,i,Tr).length<Fd?null:s.oldestWindow(e,i,Tr)};try{return await this.readReceipts(
e,Tr,o,t,n)}catch(i){if(!za(i)&&!this.requester.ledger.disputed.has(e))throw i;return(await this.snapshotOf(bm,{signal:t})).hangUp(),await this.readReceipts(e,Tr,o,t,n),!0}}checkReceipts({state:{head:e},
member:t},n){return this.checkReceiptsIn(e.stream,t.floor,e.position,n)}async checkReceiptsIn(e,t,n,s){let{receipts:o}=this.requester.ledger,i=()=>o.oldestWindow(e,St(o.floor(e),t),n);await this.readReceipts(
e,t,i,s)}readReceipts(e,t,n,s,o){let i=c=>async f=>{let{member:l}=await this.readPage(e,c,f);if(this.requester.ledger.receipts.within(e,t,l.floor).length>0)throw new J("NoAccess")},a=()=>{let c=n();return c&&
i(c)};return this.checks.untilDone(a,s,o)}async readPage(e,t,n,s=!1){let[o,i]=[Math.min(t.count,this.pageSlotsMax),performance.now()],a=0,c=f=>{a+=f};try{let f=()=>({kind:"Read",value:this.want(e,{...t,
count:o})}),{value:l,hangUp:u}=await this.snapshot(f,{signal:n,isGap:s,heard:c});return u(),o===this.pageSlotsMax&&performance.now()-i<this.requester.timeLimitMs/4&&(this.pageSlotsMax=Math.min(2*o,A.slots)),
l.answer.streams[0]}catch(f){let l=Math.floor(a/A.bodyBytes);if(!(f instanceof ne)||l===0||o<=1)throw f;return this.pageSlotsMax=Math.ceil(Math.min(l,o)/2),this.readPage(e,{...t,count:this.pageSlotsMax},
n,s)}}async*pages(e,t,n,s,{isGap:o=!1,ofMessages:i=!1}={}){for(let a=t,c=n;a<c;){let f={start:a,count:Math.min(Number(c-a),Wy)},l=i?{kind:"MessagesFrom",...f,end:c}:{kind:"From",...f},{page:u,state:h,
numbering:d}=await this.read(e,l,s,o);c=St(c,d.position(h.head.position+1n));let m=u.filter(({position:p})=>p<c),g=m.at(-1);if(!g)return;yield m,a=g.position+1n}}async members(e,t,n){let s=new Map;for(let o=0;o<
t.length;o+=A.namedUsers){let i=t.slice(o,o+A.namedUsers),a=()=>({kind:"Members",want:this.want(e,km),users:i}),{value:c,hangUp:f}=await this.snapshot(a,{signal:n});f();let l=c.answer.streams[0];await this.
checkReceipts(l,n);for(let[u,h]of l.rows)s.set(u,h)}return s}async*list(e,t,n){let s=Te;for(;s!==null;){let o={kind:"List",stream:e,map:t,from:s,rows:zy},[i,{breaks:a}]=[this.heads.get(e),this.requester],
c=[...this.requester.ledger.receipts.of(e),...i?[i]:[]],f=(d,m,g)=>{let p=um(d,m,t,g);return a===this.requester.breaks&&vm(c,[p.head]),p},{value:l,hangUp:u}=await this.requester.ask(o,f,{signal:n}).catch(
d=>this.yieldToSeals(d,n,e));u(),this.checkUndisputed(e);let h={...l.answer.head,tenure:l.chain.current.number,statement:l.answer.statement};h.id!==this.heads.get(e)?.id&&this.requester.ledger.receipts.
add(h),await this.checkReceiptsIn(e,h.position,h.position+1n,n),yield*l.answer.rows,s=l.answer.next}}async*offers(e){let t=Te;for(;t!==null;){let{value:n,hangUp:s}=await this.requester.ask({kind:"Offe\
rs",after:t},hm,{signal:e});s(),yield*n.answer.offers,t=n.answer.next}}want(e,t){return{stream:e,known:this.heads.get(e)?.position??null,window:t}}async yieldToSeals(e,t,n){let{chain:s,ledger:o}=this.
requester;if(!s||!Fl(e))throw e;n&&this.checkUndisputed(n),mm(e,"Fork")&&await this.seekProof(t);let i=new r(this.requester.blank()),a=({stream:u,tenure:h})=>h<s.current.number&&!o.disputed.has(u),c=[
...this.heads.values(),...o.receipts.all()].filter(a);c.sort((u,h)=>Number(u.position-h.position));let f=e instanceof Be?[e]:[];for(let u of new Set(c.map(({stream:h})=>h))){let h={readAt:m=>i.readPage(
u,{kind:"From",start:m,count:1},t),sealOf:async m=>{let{value:g,hangUp:p}=await this.requester.ask({kind:"Seal",stream:u,tenure:m},dm,{signal:t});return p(),g.answer.seal}},d=0n;try{for(let m of c.filter(
g=>g.stream===u)){d=m.position;let g=await gm(m,h);if(!g)continue;let p=c.map(x=>x.tenure===m.tenure?o.beyondSeal(s,x,g):null);f.push(new Be(p.find(Boolean)??null)),this.giveUp(m,St(m.position,g.position),
i.heads.get(u));break}}catch(m){if(za(m))continue;if(m instanceof ko){u!==s.group&&o.disputed.set(u,d);continue}if(f.length===0)throw m;break}}throw n&&f.length===0&&this.checkUndisputed(n),o.proof?.tenures.
every(u=>u===s.current.number)&&f.every(u=>u===e)&&f.push(new Be(o.proof?.evidence??null)),f.find(({evidence:u})=>u)??f[0]??e}checkUndisputed(e){if(this.requester.ledger.disputed.has(e))throw new Be(null)}withoutDisputed(e){
let{disputed:t}=this.requester.ledger,n=pm(e,({state:s,member:o})=>o.floor<=(t.get(s.head.stream)??-1n));for(let s of t.keys())n.disputed.includes(s)||t.delete(s);for(let s of n.disputed)this.hide(s,Tr);
return n}async seekProof(e){let{requester:t,heads:n}=this,s=async(o,i,a)=>{let c=await vo(o,i,new Map,a);return t.ledger.keepProof(o,n,a),c};for(let{stream:o,position:i,statement:a}of[...n.values()]){
if(t.ledger.proof)return;if(!a)continue;let c={stream:o,known:null,window:{kind:"From",start:i,count:1}};try{(await t.ask({kind:"Read",value:c},s,{signal:e})).hangUp()}catch(f){if(!za(f))return}}}giveUp({
stream:e,tenure:t},n,s){this.heads.get(e)?.tenure===t&&this.heads.delete(e),this.requester.ledger.forget(e,t),s&&this.hold(s),this.cursors.rewind(e,this.requester.losses.numbering(e).position(n)),this.
rewinds++}crossLoss(e,t){let{ledger:n,losses:s}=this.requester;s.setAside(e,[...this.heads.values(),...n.receipts.all()]);for(let f of[this.heads,this.unasked,this.admitted,n])f.clear();let i=e.tenures.
filter(({copied:f,record:l})=>f!==null&&!t.has(l)).find(({loss:f})=>t.tenures.some(l=>l.loss===f)),{cursors:a,left:c}=this.cursors.saved();if(i)for(let[f]of[...a,...c])this.cursors.rewind(f,Ce(i,0n))}snapshot(e,t){
let n=e(),s=Ka(n)?.stream;return this.continuation(e,t).catch(o=>this.yieldToSeals(o,t.signal,s))}async continuation(e,t){let{ledger:n}=this.requester,{receipts:s}=n,o=({stream:b})=>!n.disputed.has(b),
i=()=>({operation:e(),held:new Map([...this.heads].filter(([,b])=>o(b))),promised:s.all().filter(o),breaks:this.requester.breaks}),{operation:a,held:c,promised:f,breaks:l}=i(),u=()=>(l!==this.requester.
breaks&&({operation:a,held:c,promised:f,breaks:l}=i()),a),h=new WeakMap,d=async(b,k,T)=>{try{let v=await vo(b,k,c,T);return vm(f,v.statement.value.heads),h.set(v,T),v}catch(v){throw Dl(v)&&n.keepProof(
b,c,T),v}},m=await this.requester.ask(u,d,t),{chain:g}=m.value,p=a.kind==="Open"?this.withoutDisputed(m.value.answer):m.value.answer,{statement:x}=p;try{let b=Ka(a);b&&this.checkUndisputed(b.stream);let k=p.
streams.flatMap(({page:T})=>T);n.record(g,x,k);for(let T of p.streams)n.hindsight.checkPage(g,T)}catch(b){throw m.hangUp(),b instanceof Le?new ne([new tt("the group's authority",b)]):(n.keepProof(g,c,
h.get(m.value.answer)),b)}let y=a.kind!=="Open"||this.hasRoomFor(x.value.heads);for(let{state:b,member:k,page:T,numbering:v}of p.streams){let{survivors:D,rewind:U}=this.requester.losses.follow(g,b.head.
stream,v);for(let W of D)s.add(W);if(U!==null&&this.cursors.rewind(b.head.stream,U),!y&&b.head.stream!==g.group&&!this.has(b.head.stream))continue;let X=c.get(b.head.stream);this.hide(b.head.stream,k.
floor),s.trees.set(b.head.stream,b.tip.tree),this.hold({...b.head,tenure:g.current.number,statement:x},X&&X.position>=k.floor?X:void 0,T)}if(a.kind==="Open"){let b=new Set(p.streams.map(({state:k})=>k.
head.stream));for(let{stream:k}of[...c.values(),...f])b.has(k)||this.hide(k,Tr)}return ym(s,g.group),xm(s,g),{...m,value:{answer:p,chain:g,breaks:l}}}hasRoomFor(e){let t=[...this.heads.values(),...this.
requester.ledger.receipts.all(),...e];return new Set(t.map(({stream:n})=>n)).size<=un}};function za(r){return r instanceof J&&r.refusal==="NoAccess"}function vm(r,e){let t=new Map(e.map(({stream:n,position:s})=>[
n,s]));for(let{stream:n,position:s}of r)w(s<=(t.get(n)??s),"Rollback")}async function Em(r,e,t){await r.snapshot();let n=r.chain&&e.find(r.chain,t);if(!n)return null;let[s="Misplaced"]=await r.submit([n.addressed]);if(s==="NotMember"||s==="Unsettled")throw jt(n.addressed,
s);let o=typeof s=="string"?null:s;if(typeof s=="string"&&!(s==="DeadlinePassed"&&await Vy(r,e,n))){if(n.addressed.entry.content.kind==="Create")throw jt(n.addressed,s);o=await Gy(r,e,n)}return o||e.dismiss(
n),o}async function Vy(r,e,{position:t,addressed:n}){let s=ns(r.id,n);try{for await(let o of r.pages(n.stream,t)){let i=o.find(({header:f})=>f.entry===s||f.time>n.entry.deadline);if(!i)continue;let{header:a}=i,
c=r.chain?.tenures[a.tenure];return!c||a.entry!==s?!1:(e.noteOwn(c.record,Ce(c,a.position),a.time,n),!0)}}catch(o){if(!(o instanceof J&&o.refusal==="NoAccess"))throw o}return!1}async function Gy(r,e,t){
let{stream:n,entry:s}=t.addressed,o=ql(e,n,s.content);if(!o)return null;let i=await r.sign(n,o),{turn:a}=i.entry.annex;if(!t.isCertain&&a!==null&&a!==Yi&&a>(s.annex.turn??-1))return null;e.replace(t,i);
let[c="Misplaced"]=await r.submit([i]);if(typeof c=="string")throw jt(i,c);return c}function ql(r,e,t){let n=r.numbering(e);if(t.kind==="Retract")return n.has(t.position)?t:null;if(t.kind!=="Purge")return t;
let s=t.ranges.flatMap(o=>n.survivors(o));return s.length>0?{kind:"Purge",ranges:s}:null}var Xy=r=>["Lied","Declined"].includes(`${Vi(r)}`),Ga=class{router;probeErrors=[];sourceErrors=[];checkErrors=[];homeHasSpoken=null;errand=new AbortController;challenge=null;constructor(e){this.router=
e}act(e){let{router:t}=this;e.type==="Probe"?this.probe(e.limit):e.type==="Search"?this.search(e.source,e.limit):e.type==="Check"&&t.user.home?this.check(t.user.home,e.limit):e.type==="Vouch"?this.vouch():
e.type==="Cancel"?this.errand.abort():e.type==="Close"&&t.authority?.disconnect()}heed(e,t){let{directory:n,user:s}=this.router;e.kind==="Chain"&&n.learn(e.value,s.home?.server);let o=e.kind==="Status"&&
e.value.kind==="Check"&&e.value.value;return o&&o.server===n.chain?.current.server&&(this.challenge={asked:o,address:t},this.router.tell({type:"Challenged"})),e.kind==="Chain"}async pingUntilSilent(e,t){
let{directory:n}=this.router,s=o=>e.call({kind:"Chain",group:n.group,...n.held},o);for(;;){await Dt(A.idleStatusRepeatMs+A.statusPeriodMs,t);let{outcome:o}=await qt(s,lr(0),t);if(o==="Silent"||o==="Fa\
iled")return}}async probe(e){let{signal:t}=this.renew(),n=i=>this.time(null,i,e),{outcome:s,errors:o}=await qt(n,e,t,this.router.authority??void 0);t.aborted||(this.probeErrors=o,this.router.tell({type:"\
Probed",outcome:s}))}async check(e,t){let n=new AbortController;this.homeHasSpoken=Dt(A.firstStatusMs+e.path.timeoutMs(),n.signal).catch(()=>{});let s=(a,c)=>{let f=this.heed(a,c);if(n.abort(),a.kind===
"Status"&&a.value.kind==="CutOff")throw new Error("it is cut off");return f},{outcome:o,errors:i}=await qt(a=>this.time(e,{...a,isInterim:s},t),t,ce());n.abort(),this.checkErrors=i,this.router.tell({type:"\
Checked",outcome:o})}async time(e,t,n){let s=e??this.router.authority;if(!s)throw new Error("no address to call");let{request:o,accept:i}=this.router.askTime(e?.server??null,n),{first:a}=await s.call(
o,t);if(await i(a)===null){if(e||s===this.router.authority)throw new Error("its tenure has ended");return this.time(null,t,n)}}async search(e,t){let{router:n}=this,{directory:s,user:o}=n,{signal:i}=this.
renew(),a=n.authority?.addresses.join(),c=[...s.searchLinks().filter(m=>m.addresses.join()!==a),...o.home?[o.home]:[]],[f,l]=[c[e],performance.now()],{outcome:u,errors:h}=f?await qt(m=>s.ask(f,m),t,i,
f):await Promise.resolve({outcome:"Failed",errors:[]});if(f&&u==="Answered"&&n.corroboration.heard(f,performance.now()-l),f!==o.home&&!(f?.server===n.authority?.server&&n.isDirect)&&f?.disconnect(),i.
aborted)return;this.sourceErrors=[...e>0?this.sourceErrors:[],...h];let d=e+1>=c.length;d&&!n.authority&&n.failHopeless(m=>s.usable?Xy(m):!!jf(this.sourceErrors)),n.tell({type:"Searched",outcome:u,is_last:d})}async vouch(){
let[{authority:e,user:t},n]=[this.router,this.challenge];if(!e||!t.home||!n)return;let s=t.home.at(n.address);await qt(async i=>{let{first:a}=await e.call({kind:"Attest",value:n.asked.nonce},i);a.kind===
"Attested"&&await s.call({kind:"Reached",value:a.value},i)},lr(0),ce()),this.router.isDirect||e.disconnect()}renew(){return this.errand=new AbortController,this.errand}};var Xa=class{router;request;terms;caller;errors={Home:[],Direct:[]};way="Home";isAnswered=!1;calls={};abort=()=>this.reject(this.terms.signal.reason);constructor(e,t,n,s){this.router=e,this.request=t,
this.terms=n,this.caller=s,n.signal.addEventListener("abort",this.abort)}send(e,t){let n=e==="Home"&&this.calls.Home?.signal.aborted===!1;this.drop("Direct",e),n&&this.terms.lane==="live"&&t?.disconnect();
let s=new AbortController;[this.calls[e],this.way]=[s,e];let{signal:o}=s;t&&this.ask(e,t,o).catch(i=>o.aborted||this.reject(i))}reopen(){this.calls[this.way]?.abort(this.way==="Home"?new Error("the ho\
me has failed a request"):new ls)}reject(e){this.isAnswered||(this.hangUp(),this.caller.reject(e))}hangUp(){this.terms.signal.removeEventListener("abort",this.abort),this.drop("Home","Direct"),this.router.
end(this.request)}drop(...e){for(let t of e)this.calls[t]?.abort()}async ask(e,t,n){let{router:s,request:o,terms:i}=this,a=i.attempt(e==="Home"?t.server:null,s.timeLeftMs(o));this.errors[e].length===0&&
(this.errors[e]=[new tt(t.addresses.join(),"no answer")]);let c=i.purpose??(i.lane==="history"||i.kind==="Reopen"?"Upkeep":"Live");s.corroboration.askAhead(e,c);let f;try{f=await t.call(a.request,{lane:i.
lane,wanted:s.corroboration.wanted(e,c),signal:n,isInterim:(h,d)=>{let m=this.heed(e,h,d);return m&&s.corroboration.askAhead(e,c),m},heard:h=>{i.heard?.(h),this.tell(e,{Heard:h})},silent:()=>{i.troubled?.(),
this.tell(e,"Silent")}})}catch(h){if(n.aborted||!(h instanceof ne))throw h;return this.fail(e,h.errors)}let{first:l,address:u}=f;l.staples&&await s.corroboration.takeStaples(t,e,c,l.staples),l.kind!==
"Problem"&&l.kind!=="Chain"&&await s.corroboration.wait(e,c,s.timeLeftMs(o),n),e==="Direct"&&await s.errands.homeHasSpoken,n.throwIfAborted(),l.kind==="Problem"&&l.value.kind==="UnknownGroup"&&t.avoid(
u);try{let h=await a.accept(l);if(n.aborted)return;h===null?this.discard(e,t,f):this.win(e,h,t,f)}catch(h){n.aborted||this.fail(e,[new tt(u,h)])}}discard(e,t,{address:n,first:s}){this.drop(e),this.terms.
lane==="live"&&s.kind==="Snapshot"&&t.disconnect([n]),this.fail(e,[new tt(n,new Error("its tenure has ended"))])}win(e,t,n,{address:s,next:o}){let{router:i}=this,a=e==="Direct"&&this.calls.Home?.signal.
aborted===!1;this.drop(e==="Home"?"Direct":"Home"),a&&i.user.home?.disconnect(),[this.isAnswered,this.way]=[!0,e],this.tell(e,"Answered"),this.caller.resolve({value:t,isViaHome:e==="Home",hangUp:()=>this.
hangUp(),next:async(c,f)=>{let h=await o(c,d=>i.errands.pingUntilSilent(n.at(s),d),d=>(f(),n.avoid(s),i.exchange("live",{signal:d,purpose:"Upkeep"},i.askTime).then(({hangUp:m})=>m(),()=>{}))).catch(d=>{
if(d instanceof ls)return{kind:"Renew"};throw d});return h?.kind==="Status"&&this.heed(e,h,s),h},end:c=>{c&&!this.calls[e]?.signal.aborted&&n.avoid(s),this.fail(e,[new tt(s,c)]),this.hangUp()}})}heed(e,t,n){
let{router:s}=this;if(e==="Direct")return!1;if(t.kind==="Status"){let o=t.value.kind!=="Waiting"&&t.value.kind!=="Idle";o&&!this.isAnswered&&this.terms.troubled?.(),o&&(this.errors.Home=[new tt(n,"it \
cannot reach the group's authority")]);let i=s.directory.usable&&!s.authority;t.value.kind==="CutOff"&&!i&&this.fail(e,this.errors.Home,"CutOff")}return s.errands.heed(t,n)}fail(e,t,n=Vi(t)){this.calls[e]?.
abort(t[0]),this.errors[e]=t,this.tell(e,{Failed:n==="Unavailable"&&this.terms.isGap?{Busy:0}:n}),!this.isAnswered&&Object.values(this.calls).every(s=>s.signal.aborted)&&this.terms.troubled?.()}tell(e,t){
this.router.tell({type:"Call",request:this.request,way:e,news:t})}};var Yy=1.5,Ya=class{user;directory;askTime;errands;corroboration;id;exchanges=new Map;place=null;constructor(e,t,n){this.user=e,this.directory=t,this.askTime=n,this.id=e.dispatcher.add(this),this.errands=
new Ga(this),this.corroboration=new Ea(e,t),t.changed=()=>this.noteChange()}get authority(){let{authority:e}=this.directory;return e?.addresses.length?e:null}get isDirect(){return[...this.exchanges.values()].
some(({way:e})=>e==="Direct")}get isAtHome(){return this.user.dispatcher.isAtHome(this.id)}get isRelayed(){return this.isAtHome&&this.directory.isRelay(this.user.home?.server??null)}exchange(e,t,n){return new Promise(
(s,o)=>{let{signal:i,isGap:a,limitMs:c=this.user.timeLimitMs*(a?Yy:1)}=t,f=t.kind??(a?"Gap":"Plain");i.throwIfAborted(),this.noteChange();let l=this.user.dispatcher.hold(this);this.exchanges.set(l,new Xa(
this,l,{...t,lane:e,attempt:n},{resolve:s,reject:o}));let u=Math.min(Math.max(Math.ceil(c),0),Number.MAX_SAFE_INTEGER);this.tell({type:"Begin",request:l,kind:f,limit:u})})}end(e){this.user.dispatcher.
release(e),this.exchanges.delete(e)&&this.tell({type:"End",request:e})}timeLeftMs(e){return this.user.dispatcher.timeLeftMs(this.id,e)}tell(e){this.user.dispatcher.tell(this.id,e)}act(e){let t="reques\
t"in e?this.exchanges.get(e.request):this.errands.act(e);t&&(e.type==="Send"?t.send(e.way,e.way==="Home"?this.user.home:this.authority):e.type==="Reopen"?t.reopen():t.reject(this.errorOf(t.errors)))}failHopeless(e){
for(let t of this.exchanges.values())e(t.errors.Home)&&t.reject(this.errorOf(t.errors))}noteChange(){let{authority:e,directory:t,place:n}=this,s=`${t.tenure} ${t.usable?.current.key} ${e?.addresses}`;
if(this.place={name:s,authority:e,hints:t.hints},n?.name!==s?this.tell({type:"Moved",is_located:e!==null}):n.hints!==t.hints&&this.tell({type:"Hinted"}),n?.authority?.server!==e?.server){for(let o of this.
exchanges.values())o.isAnswered&&o.way==="Direct"&&o.reopen();n?.authority?.disconnect()}}errorOf({Home:e,Direct:t}){let{checkErrors:n,probeErrors:s,sourceErrors:o}=this.errands,i=[...e,...this.directory.
usable?t.length>0?t:s:o];this.user.dispatcher.isAtHome(this.id)||i.push(...n.filter(({cause:c})=>rt(c,"NotRegistered")));let a=this.user.home?.server===this.directory.chain?.current.server;return Gi(i,
t.length>0?t:a?e:[])}};function Am(r,e,t){let[{content:n,annex:s},o]=[e,Ta(r.rules,e)],[i,[a,c]]=[s.covers[0],r.namings],[f,l]=[i?{position:t,cover:i}:null,n.kind==="Set"?n.value.kind:null],u=o===r.rules?r:{...r,rules:o};switch((n.
kind==="Create"||l==="Name")&&(u={...u,namings:[f,c]}),l==="Topic"&&(u={...u,namings:[a,f]}),a&&zf(n,a.position)&&(u={...u,name:"",namings:[null,c]}),c&&zf(n,c.position)&&(u={...u,topic:"",namings:[u.
namings[0],null]}),n.kind){case"Create":return Sm({...u,name:n.name},{kind:"History",value:n.history},t);case"Set":return Sm(u,n.value,t);case"Seal":return{...u,seal:t};case"Upgrade":return{...u,format:u.
format+1};case"Loss":{let h=[...u.losses,n.first_lost];return w(h.length<=A.records,"Settings"),{...u,format:Math.max(u.format,ut),seal:null,losses:h}}case"Close":return{...u,closed:n.value};default:return u}}
function Sm(r,e,t){switch(e.kind){case"Name":return{...r,name:e.value};case"Topic":return{...r,topic:e.value};case"History":return{...r,full_since:e.value==="Full"?r.full_since??t:null};case"Retention\
S":return{...r,retention_s:e.value};case"KeysOpen":return{...r,keys_open:e.value};case"Rule":return r;case"Key":{let n=new Map(r.keys);return e.value?n.set(e.name,e.value):n.delete(e.name),w(Gh(n),"Se\
ttings"),{...r,keys:n}}}}async function Om(r,e,t,n){w(n.kind==="Tail","Shape");let{heads:s,request:o,tenure:i}=n.statement.value,a=s[0]&&t.get(s[0].stream);w(a,"Shape");let c=ra(r,n.statement);w(o===null,"OtherRequest");let f=new rn(
r),l=[],{tip:u,settings:h}=a,d=u.tenure;for(let p of n.steps){if(p.kind==="Slots"){let x=f.link(u,p.value,A.slots-l.length);for(let y of x.commits)_l(y,h),y.entry&&(h=Am(h,y.entry,y.index)),d=y.header.
tenure,l.push(y);u=x.tip}else u=f.skip(u,p.value,e);w(Xi(h)===u.roots.settings,"Settings")}w(!f.isOwedASlot,"Skipped"),w(s.length===1&&pr(oo(u),s[0]),"Head"),w(i>=d,"Tenure"),Ll(l),w(Xr(...h.namings),
"Settings"),new gr().check(r,l),f.warrant(u.stream,null,l,n.warrants);let m=await f.finish(),g=Vp(l).filter(({header:p})=>e!=="Heads"||p.class!=="Message");return{statement:c,commits:g.map(m),state:Ul(
u,h)}}async function*Mm(r,e,t,n){let s=r.flatMap(({view:{state:o,numbering:i,page:a},cursor:c})=>{let[f,l]=[c.messages,i.position(o.head.position+1n)];return f<l&&a.at(-1)?.index!==o.head.position?[()=>t.read(
o.head.stream,{kind:"MessagesBefore",start:f,end:l,count:e},n,!0)]:[]});for(;s.length>0;)for(let{state:o,page:i}of await Promise.all(s.splice(0,8).map(a=>a()))){let a=i.filter(({isSkippable:c})=>!c);a.
length>0&&(yield{kind:"Newest",stream:o.head.stream,commits:a})}}var $l=1e4,Zy=2e3,Za=class{parts;wake;isAnswered=!0;dueAt;underWay=[];outcomes=[];owed=null;receipt=null;newestReceipt=null;removals=new Map;lapse=null;constructor(e,t){this.parts=e,this.wake=t,this.dueAt=
this.nextDue()}hasten(){this.dueAt=Number.NEGATIVE_INFINITY,this.wake()}retry(){this.isAnswered||(this.dueAt=Math.min(this.dueAt,performance.now()+$l*Math.random()))}settle(){this.lapse||(this.lapse={
at:performance.now()+ba.alone,isChecked:!1},this.parts.requester.restsOnVouches&&(this.dueAt=Math.min(this.dueAt,this.lapse.at))),this.removals.clear(),[this.owed,this.isAnswered]=[null,!0],this.outcomes=
this.outcomes.filter(e=>"error"in e&&e.error instanceof Be)}noteRemoval({stream:e,position:t}){this.removals.set(e,t)}noteReceipt(e){this.newestReceipt=e,this.wake()}waited(e){for(let t of[this.owed,this.
receipt])t&&(t.graceMs-=e)}poll(e,t){for(let s of this.outcomes.splice(0)){if("error"in s){if(s.error instanceof Be)throw s.error;if(!(s.error instanceof ne))return null;this.isAnswered=!1;continue}if(Jy(
s.shown,s.before))return null;this.isAnswered=!0,this.owed??={shown:s.shown,graceMs:$l}}if(this.owed&&this.isMet(this.owed.shown,e)&&(this.owed=null),this.owed&&this.owed.graceMs<=0)throw new ts;let n=performance.
now();return this.isReceiptLate(e)&&!this.owed&&this.underWay.length===0&&(this.dueAt=n),n>=this.dueAt&&(n-(this.underWay[0]?.began??n)>$l&&(this.isAnswered=!1),this.check(t)),Math.min(this.dueAt-performance.
now(),this.owed?.graceMs??1/0,this.receipt?.graceMs??1/0)}isReceiptLate(e){let t=i=>(e.get(i.stream)?.head??i).position<i.position,{receipt:n,newestReceipt:s}=this,o=n!==null&&t(n.head);return o&&n.graceMs>
0?!1:([this.receipt,this.newestReceipt]=[s&&t(s)?{head:s,graceMs:Zy}:null,null],o)}isMet({heads:e,tenure:t},n){let s=({stream:o,position:i})=>{let a=n.get(o);return a?a.head.position>=i&&a.tip.tenure>=
t:i<(this.removals.get(o)??0n)};return e.every(s)&&e.filter(({stream:o})=>n.has(o)).length>=n.size}async check(e){let{reader:t,requester:n}=this.parts,s={began:performance.now(),own:new AbortController},
o=AbortSignal.any([e,s.own.signal]);this.underWay.splice(1,1,s)[0]?.own.abort();let i=this.nextDue();this.dueAt=Math.max(i,performance.now()+A.statusPeriodMs);let a=this.lapse?.isChecked?"Check":"Firs\
tCheck",c=[...t.heads.values(),...n.ledger.receipts.all()],f=await n.ask({kind:"Heads"},as,{signal:o,purpose:a}).then(({value:l,hangUp:u})=>{u(),this.lapse&&(this.lapse.isChecked||=this.lapse.at<=s.began);
let h=l.answer.statement.value,d=h.heads.filter(({stream:m})=>!n.ledger.disputed.has(m));return{shown:{...h,heads:d},before:c}},l=>({error:l}));(!o.aborted||"error"in f&&f.error instanceof Be)&&this.outcomes.
push(f);for(let{own:l}of this.underWay.splice(0,this.underWay.indexOf(s)+1))l.abort();this.underWay.length===0&&(this.dueAt=Math.min(this.dueAt,i)),this.wake()}nextDue(){return performance.now()+this.
parts.user.spotCheckAfterMs*(1+Math.random())}};function Jy({heads:r},e){let t=new Map(r.map(n=>[n.stream,n]));return e.some(n=>{let s=t.get(n.stream);return s!==void 0&&s.position<=n.position&&s.id!==
n.id})}function Tm({floor:r,first:e,joined:t,end:n},s,o,i){return s&&!s.isLeft?{kind:xe(s.commits)>0n&&s.commits<r?"Returned":"Continued",cursor:tl(rl(s,r),n)}:s?{kind:"Entered",cursor:s.messages>n?Jr(t):rl(
s,r)}:o?{kind:"Entered",cursor:Jr(St(i,e))}:{kind:"First",cursor:Jr(i)}}var Qy=new TextDecoder("utf-8",{ignoreBOM:!0});function ex({id:r,stream:e,position:t,entry:n}){return n?.content.kind!=="Message"||n.content.content_type!=="text/plain"?null:{id:r,stream:e,position:t,
author:n.author,text:Qy.decode(n.content.body)}}async function*Rm(r,e,t){for await(let n of r){for(let s of n.kind==="Commits"?n.commits.flatMap(o=>ex(o)??[]):[])e.handling=s,e.confirm(),yield s;e.handling=
null,e.confirm(),await t.persist()}}var Kl={least:16,most:200,together:256},Ja=class{parts;closed=new AbortController;round=new AbortController;spotChecks;wake=()=>{};isUpstreamDown=!1;isSilent=!1;isReachable=!0;cursors;mode;screen;isNewestFirst;followed=new Map;opened=null;screens=new Map;breaks=null;delivered=new Map;announcedTenure=null;constructor(e,t){
this.parts=e;let{reader:n}=e;if(n.tailing)throw new Error("this group already has an open session");t.signal?.throwIfAborted(),this.cursors=e.cursors.openSession();for(let[o,{messages:i}]of this.cursors.
saved().cursors)this.delivered.set(o,i);this.mode=t.mode??"Full",this.screen=(this.mode==="Full"?Or:bd)(t.screen??50),this.isNewestFirst=(t.newestFirst??!1)&&this.mode!=="Heads",this.spotChecks=new Za(
e,()=>this.wake()),e.spotChecks=this.spotChecks,n.tailing=!0;let s=()=>this.close();t.signal?.addEventListener("abort",s),this.closed.signal.addEventListener("abort",()=>{this.round.abort(),t.signal?.
removeEventListener("abort",s),n.tailing=!1,this.opened?.hangUp()})}close(){this.closed.abort()}async open(e,t={}){let{reader:n,directory:s}=this.parts;this.opened?.hangUp();let o=[s.group,...e.map(({
stream:l})=>l)],i=0,a=l=>{i+=l},c=l=>n.open({joins:e,tail:this.mode,expected:o,windowOf:l},{...t,signal:this.round.signal,heard:a}),f=await c(l=>this.windowOf(l)).catch(l=>{if(!(l instanceof ne)||i<A.
bodyBytes)throw l;return c(u=>({...this.windowOf(u),count:0}))});this.opened=f,this.parts.reached(),this.announcedTenure??=f.value.chain.current.number,this.round.signal.aborted&&f.hangUp(),this.screens.
clear();for(let l of so(this.screen)?f.value.answer.streams:[]){let{stream:u}=l.state.head;this.cursors.get(u)||this.screens.set(u,await this.wholeScreen(l))}return f}async wholeScreen(e){let[{stream:t},
n]=[e.state.head,e.numbering.position(e.member.floor)];for(let{page:s}=e;;){let o=vd(this.screen,s.length,s.filter(({header:f})=>f.class==="Message").length),i=s[0]?.position??ms(e);if(o===0||i<=n)return s;
let a={kind:"MessagesBefore",start:n,end:i,count:o},c=await this.parts.reader.read(t,a,this.round.signal,!0).catch(f=>{if(!(f instanceof J)||_m(f))throw f});if(c?.page.at(-1)?.index!==xe(i)-1n)return s;
s=[...c.page,...s]}}session(e){let{streams:t}=e.value.answer,{isResumed:n}=this.cursors;if(!n){let o=t.map(i=>[i.state.head.stream,this.start(i).cursor]);for(let[i,a]of o)this.cursors.move(i,a);this.cursors.
confirm()}let s=this.handOver(this.events(e,n));return{snapshot:e.value.answer,texts:()=>Rm(s,this.cursors,this.parts.keeper),spotCheck:()=>this.spotChecks.hasten(),reconnect:()=>{this.parts.user.links.
transport.forgetConnections?.(),this.round.abort()},close:()=>this.close(),[Symbol.asyncIterator]:()=>s}}windowOf(e){let t=this.cursors.get(e);if(!t)return this.screen;let n=Math.floor(Kl.together/this.
cursors.count),s=Math.min(Math.max(n,Kl.least),Kl.most),o={start:xe(this.nextOf(t)),count:this.mode==="Heads"?0:s};return this.mode==="Messages"?{kind:"MessagesFrom",...o,end:ea}:{kind:"From",...o}}nextOf({
commits:e,messages:t}){return this.mode==="Full"?e:t}wouldSkip(e,t){let n=this.cursors.get(e);return this.breaks!==this.parts.directory.breaks?!0:this.mode==="Heads"||n===void 0?!1:this.parts.requester.
losses.numbering(e).renumbered(this.nextOf(n))<t}*tellLost(e,t,n){let s=n===this.breaks?[]:this.parts.requester.losses.lost(t),o=new Map(s.map(({addressed:i})=>[i.stream,{start:0n,end:0n}]));n!==this.
breaks&&(this.announcedTenure=Math.min(this.announcedTenure??0,t.current.number));for(let{state:i,numbering:a}of n>0||t.current.loss>0?e.streams:[]){let[{stream:c},f=0n]=[i.head,this.delivered.get(i.head.
stream)],l=a.keptBefore(St(f,this.cursors.get(c)?.messages??f));xe(l)!==xe(f)&&o.set(c,{start:l,end:f}),this.delivered.set(c,l)}this.breaks=n;for(let[i,a]of o)yield{kind:"Lost",stream:i,...a}}async*handOver(e){
for await(let t of e){if(this.closed.signal.aborted)return;yield typeof t=="function"?t():t,this.cursors.confirm()}}async*events(e,t){let n=e;try{for(let s=0,o=!1;!this.closed.signal.aborted;){try{n??=
yield*this.reopen(o?"Plain":"Reopen"),s=0;let i=yield*this.catchUp(n.value,Bd(this.mode,t||n!==e));if(this.followed.size===0)return;i&&(yield*this.tail(n)),n.end()}catch(i){if(!this.round.signal.aborted){
if(_m(i))throw i;n?.end(i),yield{kind:"Reconnecting",cause:i},n||await Dt(Vr(++s),this.round.signal).catch(()=>{})}}n?.hangUp(),[n,o]=[null,this.round.signal.aborted],this.round.abort(),this.round=new AbortController}}finally{
this.close()}}async*reopen(e){let t=()=>{},n=new Promise(o=>{t=o}),s=this.open([],{kind:e,troubled:t});return await Promise.race([s,n])||(yield*this.setUpstreamDown(!0)),s}*setUpstreamDown(e){this.isUpstreamDown&&
!e&&this.spotChecks.retry(),this.isUpstreamDown=e,yield*this.tellReachable()}*tellReachable(){let e=!this.isUpstreamDown&&!this.isSilent&&this.spotChecks.isAnswered;this.isReachable!==e&&(this.isReachable=
e,yield{kind:"Reachable",isReachable:e})}*announce(e=this.parts.directory.chain){!e||e.current.number<=(this.announcedTenure??-1)||(this.announcedTenure=e.current.number,yield{kind:"Handoff",chain:e})}async*catchUp({
answer:e,chain:t,breaks:n},s){let{cursors:o}=this;this.spotChecks.settle(),this.isSilent=!1,yield*this.setUpstreamDown(!1),yield*this.announce(t),yield*this.tellLost(e,t,n),this.followed.clear();for(let{
state:f}of e.streams)this.followed.set(f.head.stream,f);for(let[f]of o.saved().cursors)this.followed.has(f)||(yield()=>this.remove(f));let i=e.streams.map(f=>({view:f,...this.start(f)})),a=({view:f,cursor:l})=>{
let{stream:u}=f.state.head;o.progress(u)===void 0?o.move(u,l):n===this.parts.directory.breaks&&o.move(u,this.start(f).cursor)};for(let f of i.filter(({kind:l})=>l==="Returned"))yield()=>(a(f),{kind:"S\
treamRemoved",stream:f.view.state.head.stream});yield()=>(i.forEach(a),{kind:"Snapshot",snapshot:e}),yield*this.announce();let c=i.filter(({kind:f})=>this.isNewestFirst&&f!=="First");yield*Mm(c,this.screen.
count,this.parts.reader,this.round.signal);for(let{view:f,cursor:l}of i){let[{state:u,numbering:h},d]=[f,this.screens.get(f.state.head.stream)],m=this.nextOf(l);if(!(this.mode==="Heads"&&!(d?.[0]&&d[0].
position<=m))){for await(let g of this.backlog(f,d??f.page,m)){let[p,x]=[m,g.at(-1)];if(!x||this.wouldSkip(x.stream,p))return!1;yield()=>this.deliver(s,g,u,p,x),m=h.renumbered(x.position+1n)}if(m<ms(f))
return!1}}return i.some(({view:f})=>this.wouldSkip(f.state.head.stream,ms(f)))?!1:(yield{kind:"CaughtUp"},!0)}start(e){let[{cursors:t},{member:n,numbering:s},{stream:o,position:i}]=[this,e,e.state.head],
a=l=>s.position(l),c=so(this.screen)?this.screens.get(o)?.[0]?.position??ms(e):a(is(this.screen,n.floor,i+1n).start),f={floor:a(n.floor),first:a(e.firstJoined),joined:a(n.joined),end:ms(e)};return Tm(
f,Hd(t.progress(o),s),t.isResumed,c)}async*backlog(e,t,n){let[{head:s},{numbering:o}]=[e.state,e],i=(h,d)=>this.parts.reader.pages(s.stream,h,d,this.round.signal,{isGap:!0,ofMessages:this.mode!=="Full"}),
[a,c]=[t.filter(({position:h})=>h>=n),ms(e)],f=o.position((a.at(-1)?.index??s.position)+1n),l=[i(n,a[0]?.position??c),[a],i(f,c)],u=n;for(let h of l)for await(let d of h){if(d[0]?.position!==u)return;
u=o.position((d.at(-1)??d[0]).index+1n),yield d}}deliver(e,t,n,s,o){let[{stream:i,position:a},c]=[o,this.parts.user.key.public],f=p=>Tn(p,c)||p.entry&&Gf(p.entry)===c,l=t.filter(p=>this.mode==="Full"||
!p.isSkippable||f(p)),u=this.cursors.get(i)??Jr(s),h=Id(u,e,s,a+1n,l);this.cursors.move(i,h),this.delivered.set(i,h.messages),this.parts.requester.losses.notePurges(l);let d=({header:p})=>p.class==="M\
essage"||p.class==="Purge",m=new Set(l.filter(p=>Cd(u,h,p.position,d(p)))),g=l.filter(p=>!m.has(p)&&!d(p));return{kind:"Commits",stream:i,commits:[...m],notices:g,end:a+1n,state:n}}remove(e){this.followed.
delete(e);let t=this.cursors.progress(e);return this.cursors.move(e,t&&io(t)),{kind:"StreamRemoved",stream:e}}async*nextFrame(e,t){let{signal:n}=this.round,s;for(;;){let o=this.spotChecks.poll(this.followed,
n);if(yield*this.tellReachable(),o===null)return{kind:"Renew"};let i=performance.now();s??=e.next(t,()=>{this.isSilent=!0,this.wake()});let a=new Promise((f,l)=>{this.wake=()=>f(null),s?.then(u=>f({frame:u}),
l)}),c=await Qn(a,o,n);if(this.spotChecks.waited(performance.now()-i),!!c)return this.isSilent=!1,c.frame}}async*tail(e){let{directory:t,requester:n,reader:s,user:o}=this.parts,i=e.value.chain,a=c=>c&&
e.value.answer.disputed.includes(c.stream);for(let c=!1;this.followed.size>0;){let f=yield*this.nextFrame(e,c?A.idleStatusPeriodMs:A.statusPeriodMs),l=t.chain??i;if(!f&&l.current.number>i.current.number)
return;if(!f)throw new Error("the server ended the tail");if(c=f.kind==="Status",f.kind==="Renew")return;if(f.kind==="Problem")throw new Fe(f.value);if(f.kind==="Chain"&&t.learn(f.value),this.breaks!==
t.breaks)return;if(f.kind==="Status"&&(yield*this.setUpstreamDown(!["Waiting","Idle"].includes(f.value.kind))),f.kind==="Offers"&&(yield{kind:"Offers"}),yield*this.announce(),f.kind==="Chain"||f.kind===
"Status"||f.kind==="Offers")continue;if(!e.isViaHome&&f.kind==="Tail"&&f.statement.value.tenure<l.current.number)return;if(f.kind==="Tail"&&a(f.statement.value.heads[0]))continue;let{statement:u,commits:h,
state:d}=await Om(l,this.mode,this.followed,f);if(this.breaks!==t.breaks)return;let{stream:m}=d.head;n.ledger.record(l,u,h),n.ledger.hindsight.check(l,h);let g=(this.followed.get(m)??d).head,[p,x]=[Ce(
l.current,g.position+1n),Ce(l.current,d.head.position)];this.followed.set(m,d),s.hold({...d.head,tenure:u.value.tenure,statement:u},g,h);let y=h.find(({entry:b})=>b&&Gf(b)===o.key.public);if(this.wouldSkip(
m,p))return;if(y){let b=h.slice(0,h.indexOf(y)+1);yield()=>this.deliver(this.mode,b,d,p,y),this.spotChecks.noteRemoval(Ia(y)),yield()=>this.remove(m)}else p<=x&&(yield()=>this.deliver(this.mode,h,d,p,
{stream:m,position:x}))}}};function ms({state:r,numbering:e}){return e.position(r.head.position+1n)}function _m(r){return r instanceof J?r.refusal!=="NoAccess":[Mt,Ft,Zt,Be].some(e=>r instanceof e)}var Qa=class{state;store=null;written=null;last=Promise.resolve();next=null;constructor(e){this.state=e}persist(){return this.next??=this.last.then(()=>(this.next=null,this.store?.update(e=>(e!==null&&
e!==this.written&&this.state.merge(e),this.written=this.state.write(),this.written)))),this.last=this.next.catch(()=>{}),this.next}};var tx=16,Eo={ms:1e3,leastBytes:65536,mostBytes:983040},ec=class{carrier;timeLimitMs;calls=[];unanswered=new Map;requests=new Set;windowBytes=Eo.leastBytes;constructor(e,t){this.carrier=e,this.timeLimitMs=
t}submit(e,t){let n={enter:null};return this.calls.push(n),new Promise((s,o)=>{let i=a=>{n.enter=a,queueMicrotask(()=>this.calls[0]?.enter&&this.flush())};e.then(a=>i(c=>s(Promise.all(a.map(f=>this.add(
f,n,t,c))))),a=>i(()=>o(a)))})}add(e,t,n,s){return new Promise((o,i)=>{let a=oe(ht,e),c=We(Uo(a)),f=this.unanswered.get(c)??{name:c,entry:e,leaving:n,bytes:a.length,callers:[],since:s,metFull:!1};this.
unanswered.set(c,f),f.callers.push({call:t,resolve:o,reject:i}),f.since=s})}flush(){let e=performance.now(),t=this.calls.findIndex(({enter:c})=>!c);for(let{enter:c}of this.calls.splice(0,t<0?1/0:t))c?.(
e);if(this.requests.size>=tx)return;let n=[...this.requests].reduce((c,{bytes:f})=>c-f,this.windowBytes),s=[],o=0;for(let c of this.unanswered.values()){let f=s.length===0&&this.requests.size===0;if(s[0]?.
metFull||s.length===A.entries||o+c.bytes>n&&!f)break;s.push(c),o+=c.bytes}let i=new Set([...this.requests].flatMap(c=>c.writes)),a=Math.min(...s.filter(c=>!i.has(c)).map(c=>c.since));a<1/0&&this.run({
writes:s,bytes:o,cancel:new AbortController},a)}async run(e,t){let{signal:n}=e.cancel;this.requests.add(e);let s=t;for(let o of new Set(e.writes.flatMap(({entry:i,leaving:a})=>a?[i.stream]:[])))try{await this.
carrier.makeRoom(o,n,s)&&(s=this.restartLimits())}catch(i){if(n.aborted)return;let a=e.writes.filter(({entry:c,leaving:f})=>f&&c.stream===o);return this.fail(i instanceof ne&&this.overdue(s)||a,i),this.
end(e)}await this.send(e,s),n.aborted||this.end(e)}async send({writes:e,bytes:t,cancel:n},s){let[o,i]=[e.filter(({callers:a})=>a.length>0),performance.now()];if(o.length!==0){for(let a of o)[a.entry,a.
leaving]=[a.leaving?.(a.entry)??a.entry,null];try{let a=await this.carrier.send(o.map(({entry:f})=>f),n.signal,s+this.timeLimitMs-i+1);for(let[f,l]of o.slice(0,a.length).entries())for(let{resolve:u}of this.
take(l))u(a[f]);let c=t*Eo.ms/Math.max(this.restartLimits()-i,1);this.windowBytes=Math.min(Math.max(c,Eo.leastBytes),Eo.mostBytes)}catch(a){if(n.signal.aborted)return;if(!(a instanceof Ft||a instanceof
Ar))this.fail(this.overdue(s)??o,a);else if(o.length===1)this.fail(o,a);else for(let c of o)c.metFull=!0}}}restartLimits(){let e=performance.now();for(let t of this.unanswered.values())t.since=e;return e}end(e){
this.requests.delete(e);for(let t of this.requests)t.writes.some(({callers:n})=>n.length>0)||(t.cancel.abort(),this.requests.delete(t));this.flush()}overdue(e){let t=performance.now()-this.timeLimitMs;
return e>t?null:[...this.unanswered.values()].filter(n=>n.since<=t)}fail(e,t){let n=new Set(e.flatMap(({callers:o})=>o.map(({call:i})=>i))),s=[...this.unanswered.values()].filter(({callers:o})=>o.every(
({call:i})=>n.has(i)));for(let o of[...e,...s])for(let{reject:i}of this.take(o))i(t);this.windowBytes=Eo.leastBytes}take(e){return e.callers.length>0&&this.unanswered.delete(e.name),e.callers.splice(0)}};var Lm=5,Lr=class r extends qa{id;parts;outbox;writes;markers=[];timing;lastTurn=Promise.resolve();constructor(e,t,n,s={tenure:0}){super(),this.id=t,oe(S,t);for(let u of n)oe(ze,u);let o=new da(e,t,u=>Qf(
this.parts,u).length>0);o.expect(0,n),o.want(s);let i=new Ya(e,o,(u,h)=>a.askTime(u,h)),a=new Pa(e,o,i);this.timing=new ps(e.timeLimitMs),this.writes=new ec({makeRoom:(u,h,d)=>this.parts.reader.makeRoomForReceipt(
u,h,d),send:(u,h,d)=>a.submit(u,{signal:h,limitMs:d},!0)},e.timeLimitMs);let c=new fs,f=new Qa({merge:u=>this.merge(u),write:()=>this.saveHandled()}),l=()=>this.outbox.hasten();this.parts={user:e,directory:o,
requester:a,reader:new Va(a,c),cursors:c,keeper:f,reached:l},this.outbox=new ya(this,this.parts),o.crossed=(u,h)=>{this.parts.reader.crossLoss(u,h),this.outbox.hasten()}}static restore(e,t){let n=vl(t),
s=new r(e,n.group,n.hints),{directory:o,reader:i,cursors:a}=s.parts;n.chain.records.length>0&&o.learn(n.chain);for(let[c,f]of n.silences)o.silences.set(c,f);return i.restore(n),s.parts.requester.losses.
merge(n.losses),a.merge(n),s.outbox.saved.merge(n.outbox),s.markers=n.markers,s}save(){return this.parts.cursors.confirm(),this.saveHandled()}keepIn(e){this.parts.keeper.store=e,this.outbox.wake()}persist(){
return this.parts.cursors.confirm(),this.parts.keeper.persist()}saveHandled(){let{directory:e,reader:t,cursors:n}=this.parts;return yp({group:this.id,chain:e.known,hints:e.savedHints,silences:[...e.silences],
...t.saved(),...n.saved(),losses:this.parts.requester.losses.saved(),outbox:this.outbox.saved.all(),markers:this.markers})}merge(e){let t=vl(e);if(t.group!==this.id)throw new RangeError("that is anoth\
er group's saved state");this.outbox.saved.merge(t.outbox),this.outbox.start(),this.markers=xd(this.markers,t.markers);try{t.chain.records.length>0&&this.parts.directory.learn(t.chain)}catch(i){if(i instanceof
Gr||i instanceof ur)return;throw i}let[{chain:n},{losses:s}]=[this,this.parts.requester],o=n?.tenures.findLast(({record:i})=>n.hashes.indexOf(i)<t.chain.records.length);s.merge(t.losses),n&&o&&!n.continues(
o.record)?s.setAside(n,[...t.heads,...t.receipts]):this.parts.reader.merge(t),this.parts.cursors.merge(t)}get chain(){return this.parts.directory.chain}get card(){return this.parts.directory.card}get evidence(){
return this.parts.directory.evidence??this.parts.requester.ledger.proof?.evidence??null}async locate(e){return(e&&await this.reachTenureOf(e,n=>n.locate()))??this.parts.directory.locate()}async join(e,t={}){
await this.reachTenureOf(e,o=>o.parts.reader.probe(t.signal??ce()),!0);let{user:n}=this.parts,s=e.invites.map(([o,i])=>{let a=new bt(i),c=a.sign(E.admission({group:this.id,stream:o,user:n.key.public})),
f=o===this.id?{name:n.name,home:n.home?.server??null}:{name:"",home:null};return this.signNow(o,{kind:"Join",invite:a.public,proof:c,profile:f},0)});return this.follow(t,s)}resume(e={}){return this.follow(
e,[])}clearCursors(){this.parts.cursors.clear()}snapshot(){return this.parts.reader.probe(ce())}read(e,t){return this.parts.reader.read(e,t,ce())}pages(e,t=0n,n=2n**53n){return this.parts.reader.pages(
e,t,n,ce())}async*messages(e,t=0n,n=2n**53n){for await(let s of this.parts.reader.pages(e,t,n,ce(),{ofMessages:!0})){let o=s.filter(({isSkippable:i})=>!i);o.length>0&&(yield o)}}async members(e,t){for(let n of t)
oe(L,n);return this.parts.reader.members(e,t,ce())}list(e,t){return this.parts.reader.list(e,t,ce())}async own(e,t){let{value:n,hangUp:s}=await this.parts.requester.ask({kind:"Own",stream:e,from:t},Rd,
{signal:ce()});return s(),n.answer.own}offers(){return this.parts.reader.offers(ce())}lost(){let e=new Set(this.outbox.saved.all().map(n=>n.authorHash));return(this.chain?this.parts.requester.losses.lost(
this.chain):[]).filter(({addressed:n})=>!e.has(hr(n.entry)))}repeat(e){return Em(this,this.parts.requester.losses,e)}dismiss(e){this.parts.requester.losses.dismiss(e)}async announceKeys(){let{key:e,home:t,
timeLimitMs:n}=this.parts.user,{later:s,mayRead:o}=await this.parts.requester.presentKey({signal:ce(),limitMs:n});if(s!==null)throw new J("WrongKey");let i=()=>e.credential&&t&&this.write(this.id,{kind:"\
SetHome",value:t.server});o||await i();let a=await this.snapshot(),[c]=a.streams;c&&c.member.profile.home!==t?.server&&await i(),await ll(this.parts,a)}async laterKey(e){return(await this.parts.requester.
presentKey({signal:ce(),limitMs:e})).later}sendText(e,t){return this.write(e,{kind:"Message",content_type:"text/plain",body:or(t)})}async write(e,t){if(t.kind==="Purge")return this.writePurge(e,t);if(!Yr(
t))return this.writeSigned(this.sign(e,t));for(let n=0;;n++){let s=this.writeSigned(this.lastTurn.then(()=>this.sign(e,t)));this.lastTurn=s.catch(()=>{});try{return await s}catch(o){if(!(o instanceof J&&
o.refusal==="WrongTurn"&&n<Lm))throw o}}}async writePurge(e,t){try{return await this.writeSigned(this.sign(e,t))}catch(n){if(!(n instanceof J&&n.refusal==="NoSuchTarget"&&this.chain?.current.loss))throw n;
await this.read(e,Or(0));let s=ql(this.parts.requester.losses,e,t);if(!s||String(oe(Zo,s))===String(oe(Zo,t)))throw n;return this.writePurge(e,s)}}async writeSigned(e){let{requester:t}=this.parts,n=[],
s=a=>{let{content:c,annex:f,salt:l}=a.entry;return n[0]=t.isStale(a)?this.signNow(a.stream,c,f.turn,l):a,n[0]},o=e.then(a=>[a]),[i="Misplaced"]=await this.commit(o,s,n);if(typeof i=="string")throw jt(
n[0],i);return i}async sign(e,t){Im(t),oe(S,e);let{requester:n,reader:s}=this.parts;if(En(t)){let{state:c}=await this.read(e,Or(0));return this.signNow(e,t,null,id(c.tip.tree.size))}let o=c=>Yr(t)?n.learnTime(
c):s.probe(c);if(n.time.isKnown||await this.timing.untilDone(()=>n.time.isKnown?null:o,ce()),!Yr(t))return this.signNow(e,t,null);let i=this.signNow(e,t,Yi),a=await n.turnFor(i,{signal:ce()});return a===
null?i:this.signNow(e,t,a)}signNow(e,t,n,s){let{user:o,requester:i}=this.parts,a=o.key.signerOf(t,e===this.id);return Zi(o.key,this.id,e,t,i.deadline(),{...Ls,turn:n,signer:a},s)}async submit(e){if(e.
length<1||e.length>A.entries)throw new RangeError(`submit 1 to ${A.entries} entries`);for(let t of e)Im(t.entry.content),oe(ht,t);return this.commit(Promise.resolve(e),t=>t,e)}async commit(e,t,n){let s=await this.
writes.submit(e,t).catch(o=>{let i=[ne,gt,Mt,Ft,Zt,Ar].some(a=>o instanceof a);throw n.length>0&&i&&o instanceof Error?new kt(n,o):o});for(let o of s)typeof o!="string"&&this.parts.spotChecks?.noteReceipt(
{...o,position:xe(o.position)});return s}async reachTenureOf(e,t,n=!1){if(e.group!==this.id)throw new RangeError("the invite is for another group");let{user:s,directory:o}=this.parts,i;if(!o.follows(e)){
let a=new r(s,this.id,[...e.hints,...o.hints]);o.chain&&a.parts.directory.take(o.chain,o.card),a.parts.directory.want(e),i=await t(a),_d(this.parts,a.parts.directory.known,n)}return o.expect(0,e.hints),
i}async follow(e,t){let n=new Ja(this.parts,e),s=async o=>{let i=await n.open(o);return this.parts.requester.losses.noteJoins(i.value.chain,o,i.value.answer),i};try{let o=t,i=await s(o);for(let f=0;f<
Lm;f++){let{refusals:l,statement:u}=i.value.answer,h=o.map((d,m)=>{let g=ds(l[m]??null)?d.entry.annex.turn:ei(u.value.verdicts[m]);return g===null?d:this.signNow(d.stream,d.entry.content,g)});if(h.every(
(d,m)=>d===o[m]))break;o=h,i=await s(o)}let{streams:a,refusals:c}=i.value.answer;if(a.length===0)throw o[0]&&c[0]?jt(o[0],c[0]):new J("NoAccess");return await Vd(this.parts,i.value.answer),n.session(i)}catch(o){
throw n.close(),o}}};function Im(r){if(!Zn(r))throw new RangeError("the content is beyond the protocol's limits")}async function Wl({home:r,timeLimitMs:e},t){if(!r)return null;let n=t.recovery(),s=n.signed(E.recall,{home:r.server,recovery:n.public});try{return(await wt(r,{kind:"Recall",value:s},"Vault",e)).value}catch(o){
throw rt(o,"NotRegistered")?new at("NoAccount"):o}}async function zl({key:r,home:e,timeLimitMs:t},n,s){let o=r.vault(n);if(!e||!o)return;let i=s.length>0?A.vaultNotes:1/0,a={...o,notes:o.notes.slice(0,
i),groups:s.slice(0,i)},c=r.signed(E.deposit,{home:e.server,vault:a});await wt(e,{kind:"Deposit",value:c},"Done",t).catch(f=>{throw rt(f,"NotAllowed")?new at("Outdated"):f})}async function Bm({key:r,home:e,
timeLimitMs:t},n){if(!e)throw new RangeError("the client has no home");for(let s of r.phrase?[r.phrase.recovery(),r.first]:[r.first]){let o=s.signed(E.unregistration,{user:r.public,home:e.server,handle:n});
try{return void await wt(e,{kind:"Unregister",value:o},"Done",t)}catch(i){if(!rt(i,"NotAllowed"))throw i}}throw new at(r.phrase?"Outdated":"NeedsPhrase")}function Vl({id:r,card:e}){let t=(e?[e.value.hint]:
[]).filter(n=>oe(ze,n).length<=A.noteBytes/2);return{kind:"Group",id:r,hints:t}}function Gl(r,e,t){let n=new Map;for(let s of t)s.kind==="Group"&&n.set(s.id,[...s.hints,...n.get(s.id)??[]]);for(let{id:s}of e)
n.delete(s);return[...e.map(s=>Lr.restore(r,s.save())),...[...n].map(([s,o])=>new Lr(r,s,o))]}var rx=64;async function Xl(r,e){let[t,n]=[new Array(r.length),r.entries()],s=async()=>{for(let[o,i]of n)t[o]=
await e(i)};return await Promise.all(Array.from({length:rx},s)),t}var nx=1024,gs=class r{options;user;unfounded=new Map;constructor(e){this.options=e;let{key:t,transport:n,home:s,name:o="",timeLimitMs:i=2e4,spotCheckAfterMs:a=6e4,vouches:c=!0,protectsOwnership:f=!0}=e;
if(!Xe(o,A.labelBytes))throw new RangeError(`a name has at most ${A.labelBytes} bytes`);if(!(a>0))throw new RangeError("spotCheckAfterMs must be more than 0");let l=s?new fo(n,s.server,n.addresses(s)):
null,[u,h]=[new ca(n,l!==null),new zi(l,i)],d=s?.addresses&&{server:s.server,addresses:s.addresses},m=d&&Xt(d)?d:null;this.user={key:t instanceof Gt?t:Gt.import(t.exportSeed()),name:o,home:l,homeHint:m,
links:u,cards:new Map,dispatcher:h,timeLimitMs:i,spotCheckAfterMs:a,vouches:c,protectsOwnership:f}}async register(e,t){let{key:n,home:s,dispatcher:o,timeLimitMs:i}=this.user;if(!s)throw new RangeError(
"the client has no home");let a=n.signed(E.registration,{user:n.public,home:s.server,handle:e,certificate:n.credential});await wt(s,t?{kind:"RegisterWithToken",registration:a,token:t}:{kind:"Register",
value:a},"Done",i),o.tellAll({type:"Mended"})}unregister(e){return Bm(this.user,e)}get keyring(){return this.user.key}withKeys(e){return new r({...this.options,key:e})}static async recover(e,t){let n=new r(
{...t,key:e.recovery()}),s=await Wl(n.user,e),o=n.withKeys(Gt.restore(e,s));return o.withGroups([],s?o.keyring.open(s):[])}deposit(e,t){return zl(this.user,[{kind:"Handle",value:e},...t.map(Vl)],[])}async replacement(e){
let{keyring:t,user:n}=this,{phrase:s}=t;if(!s)throw new at("NeedsPhrase");let[o,i]=await Wl(n,s).then(u=>[Gt.restore(s,u).keys.number,u?t.open(u):[]]).catch(()=>[0,[]]),[a,c]=[Gl(n,e,i),Math.max(o,t.keys.
number)],l=(await Xl(a,u=>u.laterKey(fl).catch(()=>null))).map(u=>u!==null&&u-c<=nx?u:0);return this.withKeys(t.replacement(Math.max(c,...l))).withGroups(a,i)}async announceKeys(e){let[t,n]=[e.map(({id:i})=>i),
new Map],s=zl(this.user,e.map(Vl),t).then(()=>null,i=>i),o=i=>(i instanceof kt?i.cause:i)instanceof Zt;return await Xl(e,i=>i.announceKeys().catch(a=>o(a)||n.set(i.id,a))),{home:await s,groups:n}}withGroups(e,t){
let n=t.find(s=>s.kind==="Handle")?.value??null;return{client:this,groups:Gl(this.user,e,t),handle:n}}async found(e,t,n="SinceJoin"){if(!Xe(t,A.streamNameBytes))throw new RangeError(`a name has at mos\
t ${A.streamNameBytes} bytes`);let s=`${e.server} ${n} ${t}`,o=this.unfounded.get(s)??this.charterFor(e.server,n);this.unfounded.delete(s);try{let i=await this.chartered(e,o);return await i.create(t,n),
i}catch(i){throw this.unfounded.set(s,o),i}}charterFor(e,t="SinceJoin"){return gd(this.user,e,t)}async chartered(e,t){let{addresses:n}=e,{id:s,part:o}=await wd(this.user,e,t),i=this.group(s,n?[{server:e.
server,addresses:n}]:[]);return i.learn(o),i}async join(e,t){let n=wn(e),s=this.invited(n);return{group:s,session:await s.join(n,t)}}invited(e){return new Lr(this.user,e.group,e.hints,e)}group(e,t=[]){
return new Lr(this.user,e,t)}async open(e,t){let n=await e.read(),s=n===null?await t():this.restore(n);return s.keepIn(e),n===null&&await s.persist(),s}restore(e){return Lr.restore(this.user,e)}};var So=class{addresses({web:e}){return e&&sx(e)?[e.replace(/\/+$/,"")]:[]}async*call({address:e,body:t,signal:n}){let s={method:"POST",body:t,signal:n,redirect:"error",credentials:"same-origin",referrerPolicy:"\
no-referrer"},o=await fetch(e+Nd,s);if(o.status!==200||!o.body)throw new Error(`HTTP status ${o.status}`);let i=o.body.getReader();for(let a=await i.read();!a.done;a=await i.read())yield a.value}};function sx(r){
if(!URL.canParse(r))return!1;let{protocol:e,hostname:t}=new URL(r);return e==="https:"||e==="http:"&&/^(localhost|127(\.\d+){3}|\[::1\])$/.test(t)}function C(r,e,...t){let n=document.createElement(r);return e&&(n.className=e),n.append(...t),n}function je(r,e,...t){let n=C("button",r,...t);return n.type="button",n.addEventListener("click",e),n}function Cm(){
let r=e=>{e.detail<=1||(e.preventDefault(),e.stopPropagation())};addEventListener("click",r,{capture:!0})}function te(r){let e=document.getElementById(r);if(!e)throw new Error(`the page has no #${r}`);
return e}function ye(r){return C("bdi","",Yl(r))}function Yl(r){return r.replace(/\p{Bidi_Control}/gu,"")}function tc(r){return/[^\s\p{Cc}\p{M}\p{Default_Ignorable_Code_Point}\u2800]/u.exec(r)?.[0]}function ws(r){
return r.required=!0,r.addEventListener("input",()=>r.setCustomValidity(tc(r.value)?"":"Type a name that can be seen.")),r}function Zl(r){return tc(r)?.toUpperCase()??""}function rc(r,e){let t=C("span",
"avatar",Zl(e));return t.style.setProperty("--hue",String(Number.parseInt(r.slice(0,4),16)%360)),t.dataset.key=r,t.ariaHidden="true",t}function ys(...r){let e=Object.assign(je("close",()=>t.remove()),
{ariaLabel:"Close"}),t=C("p","banner",C("span","",...r),e);return t}function Ir(r){let e=C("code","",r.slice(0,8));return e.title=r,e}function Ze(r,e){return`${r.toLocaleString("en")} ${e}${Number(r)===
1?"":"s"}`}function nc(){let{port1:r,port2:e}=new MessageChannel;return new Promise(t=>{r.onmessage=t,e.postMessage(null)}).finally(()=>r.close())}var Hm={invite:"Group id",chain:"Authority chain",snapshot:"Snapshot",history:"History",tail:"Live tail"},sc=class{lines=new Map;serverNames=new Map;constructor(){for(let e of Object.keys(Hm))this.lines.
set(e,Object.assign(C("li",""),{id:`check-${e}`})),this.set(e,"waiting");te("checks").replaceChildren(...this.lines.values())}set(e,t,...n){let s=this.lines.get(e);s?.setAttribute("class",t),e==="tail"&&
(te("details").className=`pill mark ${t}`),s?.replaceChildren(C("strong","",Hm[e],C("span","unseen",`: ${t}. `)),C("small","",...n))}failRunning(){for(let[e,t]of this.lines)t.className==="running"&&this.
set(e,"failed")}server(e){let t=this.serverNames.get(e),n=C("span","who",...t?[ye(t)," "]:[],Ir(e));return n.dataset.server=e,n}showChain(e,{card:t}){if(t){let{server:s}=t.value.hint;this.serverNames.
set(s,t.value.name);for(let o of document.querySelectorAll(`[data-server="${s}"]`))o.replaceWith(this.server(s))}this.set("chain","passed",`${Ze(e.records.length,"signed record")} from that id`);let n=e.
tenures.map(({number:s,server:o})=>{let i=e.tenures[s+1]?.copied===null?"sealed":"ended by a loss",a=s===e.current.number;return C("li",a?"current":"",this.server(o),C("small","",`Tenure ${s}, ${a?"go\
verns now":i}`))});te("tenures").replaceChildren(...n)}showSnapshot({statement:e,streams:t}){this.set("snapshot","passed",`${Ze(t.length,"stream")}, signed by tenure ${e.value.tenure}`)}};var ox=2e3;function Ao(r){return(r instanceof ne?r.errors.map(({cause:t})=>t):[r]).find(t=>t instanceof Le)}async function Kt(r,e=t=>{}){for(;;){let t=new Promise(n=>setTimeout(n,ox*(1+Math.random())));
try{return await r()}catch(n){if(!(n instanceof ne||n instanceof gt)||Ao(n))throw n;e(n),await t}}}var Jl="guildhall.group.";function Nm(){navigator.storage?.persist()}function Oo(){return localStorage.getItem("guildhall.name")??""}function ic(r){localStorage.setItem("guildhall.name",r)}function bs(){return Object.keys(localStorage).
filter(e=>e.startsWith(Jl)).sort().map(e=>JSON.parse(localStorage.getItem(e)??""))}var xs=class{group;stored;name;open;end;state="ready";constructor(e,t,n=null){this.stored=oc(t),this.name=this.stored?.
name,this.group=this.stored?e.restore(this.stored.saved):n?e.invited(n):e.group(t),[this.open,this.end]=[this.stored?.open??t,this.stored?.end??null];let s=()=>this.state==="owed"&&this.save();addEventListener(
"pagehide",s),document.addEventListener("visibilitychange",s)}setEnd(e){this.end=e,this.save()}save(){let{group:e,name:t,open:n,end:s}=this;if(t===void 0)return;let o=oc(e.id);try{o&&o.saved!==this.stored?.
saved&&e.merge(o.saved)}catch{return}this.stored={id:e.id,name:t,open:n,end:s,saved:e.save()},localStorage.setItem(Jl+e.id,JSON.stringify(this.stored))}saveSoon(){if(this.state!=="ready"){this.state="\
owed";return}this.save(),this.state="pausing",setTimeout(()=>{let e=this.state==="owed";this.state="ready",e&&this.saveSoon()},1e3)}};function oc(r){return JSON.parse(localStorage.getItem(Jl+r)??"null")}function ks(){let[r,e]=[localStorage.getItem("guildhall.keys"),localStorage.getItem("guildhall.key")];return r?JSON.parse(r):e?{keyring:e}:Pm(Gt.generate())}function vs(r){return localStorage.setItem(
"guildhall.keys",JSON.stringify(r)),r}function Pm(r){return vs({keyring:r.export(),unsaved:r.phrase?.words()})}function nr(){return Gt.import(ks().keyring)}function lc(){return ks().unsaved}function ac(r){
return bs().map(({saved:e})=>r.restore(e))}function Um({home:r,groups:e}){if(e.size>0)throw new Error(`${e.size} of your groups did not take the change, and your earlier key may still work there`);if(r)
throw r}var ix=3e3,fc=class{constructor(e){this.home=e;this.options={home:e,transport:new So}}home;options;client(e=""){return new gs({...this.options,key:nr(),name:e,protectsOwnership:!lc()})}async register(e){
await e.register(cc(e)).catch(t=>{if(!(t instanceof Fe&&t.problem.kind==="HandleTaken"))throw t})}async registerUnlessSilent(e){let t=new Promise(n=>setTimeout(n,ix));await Promise.race([Kt(()=>this.register(
e)),t])}async list(e,t){let n=[...new Set([t.id,...bs().map(({id:s})=>s)])].sort().join();ks().listed===n||!e.keyring.certificate||(await e.deposit(cc(e),[t,...ac(e)]),vs({...ks(),listed:n}))}async addPhrase(){
let e=ks();Pm(nr().withRecovery());let t=this.client();await t.deposit(cc(t),[]).catch(n=>{throw n instanceof at&&vs(e),n}),Um(await t.announceKeys(ac(t)))}async confirmSaved(e){let t=this.client();t.
keyring.unlocked(fr.parse(e)),await this.register(t),await t.deposit(cc(t),ac(t)),vs({...ks(),unsaved:void 0})}async replaceKey(e){let t=this.client().withKeys(nr().unlocked(fr.parse(e))),{client:n,groups:s}=await t.
replacement(ac(t));vs({keyring:n.keyring.export()}),Um(await n.announceKeys(s))}async restore(e){let[{client:t,groups:n},s]=[await gs.recover(fr.parse(e),this.options),nr()],o=s.public===t.keyring.public;
if(!o&&bs().length>0)throw new Error("this browser holds another member, who would be lost; use another browser profile");vs({keyring:(o&&s.keys.number>t.keyring.keys.number?s:t.keyring).export()});let i=async a=>{
let c=await a.snapshot().catch(()=>null),f=new xs(t,a.id);f.group.merge(a.save()),f.name=c?c.streams[0]?.state.settings.name:f.name??a.id.slice(0,8),f.save()};await Promise.all(n.map(i))}};function cc({
keyring:r}){return`web-${r.public.slice(0,16)}`}var ax={InviteInvalid:"This invite has expired, is used up or was revoked, or its circle has banned you or is holding it back. Ask for a new one.",WrongKey:"The key in this browser has been replaced. \
Restore from your recovery phrase to go on.",Banned:"You are banned from this group.",NoAccess:"You are not a member here. To come in, you need an invite."};function Ql(r,e){return r instanceof ne&&r.
errors.some(({cause:t})=>t instanceof Fe&&t.problem.kind===e)}function nn(r){let e=r instanceof J&&ax[r.refusal];if(e)return e;if(r instanceof Fe&&r.problem.kind==="Full")return"This server is full, a\
nd takes no more accounts. Ask its operator for more room.";let t=r instanceof kt?r.cause:r;if(t instanceof Ft)return"The server is full. Members can still read, leave and delete. Ask its operator for\
 more room.";let n=a=>Ql(t,a),s=r instanceof kt?"No receipt came, so that may or may not be saved. ":"";if(n("Full"))return`${s}Your home says that the group's server is full. Ask its operator for mor\
e room.`;if(n("Stopped"))return`${s}Your home says that the group is stopped. Ask the operator of its server.`;if(r instanceof kt)return t instanceof gt||t instanceof Mt?s+nn(t):s.trim();if(r instanceof
Fe&&r.problem.kind==="NotAllowed")return`This server does not let you register. Ask its operator to allow your key: ${nr().public}`;let o=Ao(r);if(o)return`A server's answer failed the check \u201C${o.
failure}\u201D, and was thrown away.`;if(r instanceof ne)return"No server could answer for this group. Try again in a moment.";let i=r instanceof Error?r.message:String(r);return`${i.charAt(0).toUpperCase()}${i.
slice(1)}.`}function ft(r){let e=r instanceof Be&&r.evidence,t=e?je("link",()=>cx(e),"Save the evidence"):"";te("problem").replaceChildren(ys(nn(r),t&&" ",t))}async function Es(r,e){r.inert=!0;try{await e()}catch(t){
r.inert=!1,ft(t)}}function Br(){te("problem").replaceChildren()}function cx(r){let e=URL.createObjectURL(new Blob([new Uint8Array(r)]));Object.assign(document.createElement("a"),{href:e,download:"fork\
.evidence"}).click()}var sn=te("dialog");function sr(r,e,t,n){let[s,o]=[C("p",""),C("button","",t)];[s.role,o.type,sn.ariaLabel]=["alert","submit",r];let i=je("link",()=>sn.close(),"Not now"),a=C("form","",C("h1","",r),...e,
s,C("footer","",o,i));a.addEventListener("submit",async c=>{c.preventDefault(),[o.disabled,s.textContent]=[!0,""];try{await n(),a.isConnected&&sn.close()}catch(f){s.append(nn(f))}o.disabled=!1}),sn.replaceChildren(
a),sn.onclose=()=>sn.open||a.remove(),sn.open||sn.showModal(),(a.querySelector("textarea, input")??o).focus()}function Ln(r,e){return C("label","",r,e)}var uc=class{constructor(e,t){this.group=e;this.enter=t}group;enter;draw(e,t){let n=e&&!e.settings.rules.closed,s=n&&(e.role!=="Member"||!e.settings.rules.no_circles);eu("new-circle",s&&(()=>this.createCircle())),
eu("make-invite",n&&t&&t.role!=="Member"&&(()=>this.invite(e,t)));let o=t?.id===this.group.id;eu("leave",t&&!(o&&t.role==="Owner")&&(()=>this.leave(t))),te("leave").textContent=`Leave this ${o?"group":
"circle"}`}createCircle(){let e=ws(C("input",""));sr("New circle",["Only those whom you invite can see a circle, or tell that it exists.",Ln("Name",e)],"Create",async()=>this.enter(await this.group.createCircle(
e.value.trim())))}invite(e,t){let n=e.role==="Member"?[t.id]:[e.id,t.id],s=e.role==="Member"?"Any member of the group who has":"Anyone who has",o=C("div","",`${s} the link can join `,ye(t.settings.name),
" for 7 days.");sr("Invite people",[o],"Make a link",async()=>{let i=new URL(`#${await this.group.invite(n)}`,location.href).href,a=Object.assign(C("textarea",""),{value:i,readOnly:!0,rows:5});sr("Inv\
ite people",[o,Ln("Link",a)],"Copy",()=>navigator.clipboard.writeText(i)),a.select()})}leave({id:e,settings:t}){let n=e===this.group.id?" or its circles":"",s=["You will no longer be able to read ",ye(
t.name),`${n}. Your messages stay.`];sr("Leave?",[C("div","",...s)],"Leave",()=>this.group.leave(e))}};function eu(r,e){Object.assign(te(r),{hidden:!e,onclick:e||null})}var hc=class{constructor(e,t){this.stream=e;this.send=t;this.box.value="";let n=te("compose");n.addEventListener("keydown",s=>{s.target!==this.box||s.key!=="Enter"||s.shiftKey||s.isComposing||(s.preventDefault(),
n.requestSubmit())}),n.addEventListener("submit",s=>{s.preventDefault(),this.box.value.trim()&&this.submit(),this.focus()})}stream;send;box=te("draft");drafts=new Map;focus(){this.box.focus()}show(e){
this.drafts.set(this.stream,this.box.value),this.stream=e;let t=this.box.cloneNode();t.value=this.drafts.get(e)??"",this.box.replaceWith(t),this.box=t}close(){te("compose").hidden=!this.box.value}submit(){
Br();try{if(new TextEncoder().encode(this.box.value).length>A.bodyBytes)throw new RangeError(`a message has at most ${Ze(A.bodyBytes,"byte")}`);this.send(this.stream,this.box.value),this.box.value=""}catch(e){
ft(e)}}};var fx={receipt:"Waiting for a receipt",tail:"Waiting for a message that is saved"},lx="This group cannot be reached. It will catch up by itself.",ux="The group's server no longer shows the history th\
at this browser has checked. Tell the group's owner",[hx,dx]=[5,2e3],dc=class{constructor(e,t){this.checks=e;this.register=t}checks;register;pause="Catching up";isOut=!1;isBroken=!1;offsetS=0;backlog;isRegistering=!1;awaited=null;session=null;ended=new AbortController;watch(e){
let{signal:t}=this.ended;this.session=e,addEventListener("offline",()=>this.reconnect("This device is offline"),{signal:t}),addEventListener("online",()=>this.reconnect(),{signal:t}),document.addEventListener(
"visibilitychange",()=>document.hidden||this.reconnect(),{signal:t})}reconnect(e="Reconnecting"){this.session?.reconnect(),this.pause=e,this.draw()}handle(e){if(e.kind==="Snapshot")[this.pause,this.isOut,
this.isBroken]=["Catching up",!1,!1],this.offsetS=e.snapshot.statement.value.time-performance.now()/1e3;else if(e.kind==="Commits"&&!this.pause)this.noteAge(e.state.tip.time);else if(e.kind==="CaughtU\
p")this.pause=null;else if(e.kind==="Reachable")this.isOut=!e.isReachable;else if(e.kind==="Reconnecting")this.pause=`Reconnecting. ${nn(e.cause)}`,this.isOut||=e.cause instanceof ne||e.cause instanceof
gt,this.isBroken||=["Rollback","Fork"].includes(Ao(e.cause)?.failure??""),Ql(e.cause,"NotRegistered")&&this.registerAgain();else return;this.draw()}get isFollowing(){return!this.ended.signal.aborted}checkHistory(){
if(this.isBroken)throw new Error("nothing is sent until the server shows this history again")}noteAge(e){let t=()=>{this.backlog=void 0,this.draw()};clearTimeout(this.backlog),this.backlog=performance.
now()/1e3+this.offsetS-e>hx?setTimeout(t,dx):void 0}async registerAgain(){this.isRegistering||(this.isRegistering=!0,await this.register().catch(e=>e instanceof ne||ft(e)),this.isRegistering=!1)}setAwaited(e){
this.awaited=e,this.draw()}end(){this.ended.abort(),te("outage").replaceChildren(),this.checks.set("tail","waiting","Ended")}draw(){if(this.ended.signal.aborted)return;let e=this.isBroken?`${ux}.`:this.
isOut?lx:"";te("outage").textContent!==e&&(te("outage").textContent=e);let t=this.backlog?"Catching up":this.awaited&&fx[this.awaited],n=this.pause??(this.isOut?"Waiting for the authority":t);this.checks.
set("tail",n?"running":"passed",n??"Each commit links to the last")}};var Dm=5;function px({addressed:r}){let{content:e}=r.entry;return e.kind==="Message"&&/^text\//i.test(e.content_type)?ye(new TextDecoder().decode(e.body).slice(0,80)):`a ${e.kind.toLowerCase()}`}var pc=class{constructor(e,t){
this.group=e;this.keep=t}group;keep;root=Object.assign(C("div","offer"),{id:"lost",hidden:!0});draw(){let e=this.group.lost();this.root.hidden=e.length===0;let t=e.slice(0,Dm).flatMap((a,c)=>[c>0?", ":
"",px(a)]),n=je("link",()=>Es(n,()=>this.each(e,a=>this.group.repeat(a))),"Send again"),s=je("link",()=>this.each(e,a=>this.group.dismiss(a)),"Dismiss"),i=[`The server ${e.every(({isCertain:a})=>a)?"h\
as":"may have"} lost ${Ze(e.length,"commit")} of yours: `,...t];this.root.replaceChildren(C("p","",...i,e.length>Dm?", and more. ":". ",n," ",s))}async each(e,t){try{for(let n of e)await t(n)}finally{
this.keep(),this.draw()}}};var mc=class{lines=new Map;show(e,...t){this.drop(e);let n=ys(...t);this.lines.set(e,n),te("notice").prepend(n)}drop(e){this.lines.get(e)?.remove(),this.lines.delete(e)}};var mx=20,gc=class{constructor(e,t){this.group=e;this.people=t;this.root.id="offers",this.root.ariaLabel="Offers"}group;people;root=C("ul","");rows=new Map;drawn="";asked=0;mayHaveAny=!1;handle({kind:e}){
(e==="Offers"||(e==="Snapshot"||e==="Reachable")&&this.mayHaveAny)&&this.refresh()}async refresh(){this.mayHaveAny=!0;let e=++this.asked,n=await Kt(async()=>{let a=[];if(e===this.asked)for await(let c of this.
group.offers())a.push(c);return a}).catch(()=>null);if(!n||e!==this.asked||(this.mayHaveAny=n.length>0,JSON.stringify(n)===this.drawn))return;this.drawn=JSON.stringify(n);let s=n.sort((a,c)=>c.expires-
a.expires).slice(0,mx),o=n.length-s.length,i=s.map(a=>[JSON.stringify(a),a]);this.rows=new Map(i.map(([a,c])=>[a,this.rows.get(a)??this.row(c)])),this.root.replaceChildren(...this.rows.values(),...o>0?
[C("li","offer",`and ${Ze(o,"older offer")}`)]:[])}row({circle:e,name:t,maker:n}){let s=async a=>{await Es(i,()=>this.group.write(e,{kind:a})),await this.refresh()},o=["Accept","Decline"].map(a=>je("l\
ink",()=>s(a),a)),i=C("li","offer",C("span","",this.people.label(n)," offers you a place in ",ye(t)),...o);return i}};var wc=class{constructor(e,t){this.group=e;this.screen=t;addEventListener("beforeunload",n=>{[...this.messages].some(({position:s})=>s===null)&&n.preventDefault()})}group;screen;messages=new Set;asks=new Map;waiters=new Set;add(e,t,n){
let s=C("li",""),o={stream:e,streamName:t,text:n,row:s,state:"waiting",signed:null,position:null};this.messages.add(o),te("outbox").append(s),this.enqueue(o),s.scrollIntoView({block:"nearest"})}saw(e){
for(let t of this.messages)t.position??=e.find(({header:n})=>n.author===t.signed?.author)?.position??null}settle(){let e=null;for(let t of this.messages){let{stream:n,streamName:s,position:o,row:i}=t;
if(o===null){t.state==="waiting"&&(e??="receipt");continue}let a=this.screen.shown(n);if(!a||o<a.floor){let c=["Saved in ",ye(s),", where you can no longer read it."];i.className!=="unreadable"&&this.
draw(t,"unreadable",...c,this.remover(t,"Dismiss"))}else o<a.end?(this.remove(t),this.screen.reveal(n)):(e="tail",i.className!=="saved"&&this.draw(t,"saved","Saved in ",ye(s)))}this.screen.setAwaited(
e);for(let t of this.waiters)t()}unsaved(e,t){return[...this.messages].filter(n=>n.stream===e&&n.position===null&&n.state===t)}enqueue(e){e.state="held";let t=this.unsaved(e.stream,"held");for(let s of t.
slice(0,t.indexOf(e)+1))s.state="waiting",this.draw(s,"waiting","Sending to ",ye(s.streamName));let n=this.asks.get(e.stream);this.asks.set(e.stream,(n??0)+1),this.settle(),n===void 0&&this.drain(e.stream)}async drain(e){
for(;;){let[[t],n]=[this.unsaved(e,"waiting"),this.asks.get(e)];if(!t)break;try{await this.send(t)}catch(s){t.state==="dropped"?this.fail(t,s):t.position===null&&n===this.asks.get(e)&&this.hold(e,s)}this.
settle()}this.asks.delete(e)}async send(e){let{stream:t,text:n}=e;if(!e.signed){let i=new TextEncoder().encode(n),a=await this.group.sign(t,{kind:"Message",content_type:"text/plain",body:i}),c=E.author(
[a.entry.author,E.salt(a.entry.salt)]);e.signed={entry:a,author:c,joined:this.screen.shown(t)?.joined}}let{signed:s}=e,[o="Misplaced"]=await this.group.submit([s.entry]);if(typeof o!="string")e.position=
o.position,this.screen.keepReceipt();else if(o==="DeadlinePassed"&&await this.wouldHaveShown(t,s))e.signed=null;else{let i=jt(s.entry,o);throw o!=="Unsettled"&&(e.state="dropped"),(i instanceof J||o===
"DeadlinePassed")&&(e.signed=null),i}}async wouldHaveShown(e,{joined:t}){let{streams:n}=await this.group.snapshot(),s=n.find(({state:i})=>i.head.stream===e);if(!s)return!1;let o=s.numbering.position(s.
state.head.position);return new Promise(i=>{let a=()=>{let c=this.screen.shown(e),f=c!==null&&c.joined===t;f&&c.end<=o||(this.waiters.delete(a),i(f))};this.waiters.add(a),a()})}hold(e,t){for(let n of this.
unsaved(e,"waiting"))n.state="held",this.fail(n,t);t instanceof kt&&this.screen.doubtTail()}fail(e,t){if(e.position!==null)return;t instanceof kt||t instanceof J||t instanceof es||ft(t);let s=e.state===
"held"&&!e.signed?"Not sent yet.":nn(t),o=[je("link",()=>this.enqueue(e),"Send again"),this.remover(e,"Discard")];this.draw(e,"failed","To ",ye(e.streamName),`: ${s}`,...o)}remover(e,t){return je("lin\
k",()=>this.remove(e),t)}draw({row:e,text:t},n,...s){e.className=n,e.replaceChildren(C("p","unsent",ye(t)),C("small","",...s))}remove(e){this.messages.delete(e),e.row.remove()}};var gx=500,yc=class{constructor(e,t){this.group=e;this.onNewKey=t}group;onNewKey;keyNumbers=new Map;former=new Set;names=new Map;current=new Set;wanted=new Set;isAsking=!1;edits=null;isDrawn=!0;label(e){
return this.want(e),this.knownLabel(e)}knownLabel(e){let t=C("span","who",ye(this.nameOf(e))," ",Ir(e));return t.dataset.key=e,t.classList.toggle("former",this.former.has(e)),t}avatar(e){return rc(e,this.
nameOf(e))}keyTag(e,t,n){let s=C("small","tag");return Object.assign(s.dataset,{signer:e,number:t,words:n}),s.title="A key is replaced when a device is lost or stolen.",this.drawTag(s),s}drawTag(e){let{
signer:t="",number:n,words:s=""}=e.dataset;!e.textContent&&(this.keyNumbers.get(t)??0)>Number(n)&&(e.textContent=s)}holdTo(e){this.edits!==e&&this.current.clear(),this.edits=e}notePurges(e){e.some(({header:t,
changesRoster:n})=>t.class==="Purge"&&n)?this.refresh():this.former.size>0&&e.some(({entry:t})=>t?.content.kind==="Purge")&&this.refresh()}refresh(){this.current.clear();for(let{dataset:e}of document.
querySelectorAll("[data-key]"))this.want(e.key??"")}setRow(e,t){this.current.add(e),this.note(e,t)}note(e,{profile:t,keys:n}){let s=this.keyNumbers.get(e)??n.number;this.former.delete(e),this.names.set(
e,t.name),this.keyNumbers.set(e,Math.max(s,n.number)),n.number>s&&this.onNewKey(e),this.isDrawn=!1}want(e){this.current.has(e)||(this.current.add(e),this.wanted.add(e),this.isAsking||this.ask())}async ask(){
for(this.isAsking=!0,await nc();this.wanted.size>0;){let e=[...this.wanted];this.wanted.clear();try{let t=await Kt(()=>this.group.members(this.group.id,e));for(let[o,i]of t)this.note(o,i);this.draw();
let n=e.filter(o=>!t.has(o)),s=n.length>0?await Kt(()=>this.recentNames()):null;for(let o of n)this.former.add(o),this.names.set(o,s?.get(o)??"");this.isDrawn=!1,this.draw()}catch(t){t instanceof J||ft(
t)}}this.isAsking=!1}async recentNames(){let e=new Map,{page:t}=await this.group.read(this.group.id,{kind:"Before",end:2n**64n-1n,count:gx});for(let{author:n,content:s}of t.flatMap(({entry:o})=>o??[]))
s.kind==="Join"||s.kind==="Create"?e.set(n,s.profile.name):s.kind==="SetProfile"?e.set(n,s.value.name):s.kind==="SetName"&&e.set(n,s.value);return e}draw(){if(!this.isDrawn){this.isDrawn=!0;for(let e of document.
querySelectorAll("[data-key]")){let t=e.dataset.key??"",n=e.querySelector("bdi"),s=n?this.nameOf(t):Zl(this.nameOf(t));e.classList.toggle("former",this.former.has(t)),(n??e).textContent!==s&&((n??e).textContent=
s)}for(let e of document.querySelectorAll("[data-signer]"))this.drawTag(e)}}nameOf(e){let t=this.names.get(e)??"";return tc(t)?t:"someone"}};var wx=1e3,Fm=40,jm={Owner:0,Moderator:1,Member:2},xc=class{constructor(e,t,n,s){this.group=e;this.stream=t;this.people=n;this.onChange=s}group;stream;people;onChange;roles=new Map;listed=null;wanted=null;isListing=!1;async load({
tip:e}){if(this.wanted=e.roots.roster,!this.isListing){this.isListing=!0;try{for(;this.listed!==this.wanted;){let t=this.wanted;this.roles=await Kt(()=>this.list()),this.listed=t;for(let[n]of this.shown())
this.people.want(n);this.onChange()}}catch(t){t instanceof J||ft(t)}this.isListing=!1}}follow(e){e.members<=Fm&&this.load(e)}roleOf(e){return this.roles.get(e)}rows(e){let t=this.shown(),n=t.map(([o,i])=>C(
"li","",this.people.avatar(o),this.people.knownLabel(o),this.people.keyTag(o,0,"new key"),i==="Member"?"":C("small","role",i.toLowerCase()))),s=e-BigInt(t.length);return s>0n&&t.length>0?[...n,C("li",
"more",`and ${Ze(s,"other")}`)]:n}shown(){return[...this.roles].sort(([,e],[,t])=>jm[e]-jm[t]).slice(0,Fm)}async list(){let e=new Map;for await(let[t,n]of this.group.list(this.stream,"Roster"))if(this.
stream===this.group.id&&this.people.setRow(t,n),e.set(t,n.role).size>=wx)break;return e}};var bc=class{root;choose;name=ye("");unread=C("span","unread");constructor(e,t){this.choose=je(e,t,this.name),this.root=C("li","",this.choose)}draw(e,t,n){this.name.textContent!==e&&(this.name.textContent=
e),this.unread.textContent=`${t}`,t===0?this.unread.remove():this.unread.parentNode||this.choose.append(this.unread),this.choose.ariaCurrent=String(n)}};var yx=300,xx=new Intl.DateTimeFormat(void 0,{timeStyle:"short"}),bx=new Intl.DateTimeFormat(void 0,{dateStyle:"medium",timeStyle:"medium"}),vx=new Intl.DateTimeFormat(void 0,{dateStyle:"full"});function tu({
header:r}){return vx.format(r.time*1e3)}function Mo(r,{position:e,id:t,header:n},...s){let o=n.time*1e3,i=C("span","stamp",xx.format(o),C("span","",` \xB7 #${e}`));return i.title=`${bx.format(o)}
Commit ${t}
Tenure ${n.tenure}`,C("li",r,...s,i)}function ru(r,e){let t=` A message was here, and commit #${e} provably removed it.`;return Mo("withheld",r,C("p","",C("strong","","Withheld."),t))}function qm(r,e){
if(!r.entry)return ru(r,r.purge);let{author:t,content:n}=r.entry,{people:s,checks:o}=e;if(n.kind==="Seal"){if(e.serverOf(r.header.tenure)===n.server)return Mo("event",r,C("p","",o.server(n.server)," t\
ook a new key for this group"));let l=[` Tenure ${r.header.tenure} sealed this stream. It goes on under `,o.server(n.server)];return Mo("seal",r,C("p","",C("strong","","Handoff."),...l))}if(n.kind!=="\
Message")return Mo("event",r,C("p","",...kx(n,s.label(t),e)));let i=/^text\//i.test(n.content_type)?C("p","text",Yl(new TextDecoder().decode(n.body))):C("p","opaque",`${Ze(n.body.length,"byte")} of `,
ye(n.content_type));i.dir="auto";let{signer:a}=r.entry.annex,c=s.keyTag(t,a.kind==="Certified"?a.value.number:0,"earlier key"),f=Mo("message",r,s.avatar(t),C("div","author",s.label(t),c),i);if(t===e.me){
let l=je("link retract",()=>Es(l,()=>e.retract(r)),"Retract");f.append(l),f.tabIndex=-1}return f}function $m(r,{entry:e,header:t}){let n=JSON.stringify(r.entry?.annex.signer)===JSON.stringify(e?.annex.
signer);return r.entry?.author===e?.author&&n&&t.time-r.header.time<yx}function kx(r,e,{people:t,checks:n}){switch(r.kind){case"Create":return[e," created ",ye(r.name)];case"Join":return[e," joined"];case"\
Add":return[e," added ",t.label(r.user)];case"Offer":return[e," offered a place to ",t.label(r.user)];case"Accept":return[e," joined"];case"Decline":return[e," declined a place"];case"Certify":return[
t.label(r.user),r.certificate.number?" replaced their key":" added a recovery key"];case"Upgrade":return["The server moved this stream to a newer format"];case"Close":return["The last member went, and\
 the server closed this circle"];case"Leave":return[e," left"];case"Kick":return[e," removed ",t.label(r.user)];case"Ban":return[e," banned ",t.label(r.user)];case"Unban":return[e," lifted the ban on ",
t.label(r.user)];case"SetRole":return[e," made ",t.label(r.user),` a ${r.role.toLowerCase()}`];case"SetName":return[e," changed their name"];case"SetHome":return[e," changed their home"];case"SetProfi\
le":return[e," changed their profile"];case"Set":return[e,...Sx(r.value)];case"Invite":return[e," made an invite"];case"Revoke":return[e," revoked an invite"];case"PauseInvite":return[e,r.is_paused?" \
paused an invite":" resumed an invite"];case"RateInvite":return[e,` let an invite admit ${r.per_minute??"any number"} a minute`];case"Retract":return[e,` retracted #${r.position}`];case"Purge":return[
e,` purged ${r.ranges.map(({start:s,end:o})=>o>s+1n?`#${s} to #${o-1n}`:`#${s}`).join(", ")}`];case"PassOwnership":return[t.label(r.user)," is now the owner"];case"Removal":return[t.label(r.user)," is\
 no longer in the group"];case"Expire":return[`Messages before #${r.before} expired`];case"Home":return["The addresses of the home ",n.server(r.home)," were noted"];case"Loss":return[`The server went \
on from a copy. Anything from #${r.first_lost} until here is lost.`];case"Standby":return r.value?[n.server(r.value.server)," is now the standby. It keeps a copy of every circle."]:["The standby was d\
ismissed"];case"HandoffAborted":return["A handoff to ",n.server(r.server)," was given up. That server may have read a copy."]}}function Ex({kind:r,value:e}){let t=e?"only moderators":"every member";switch(r){case"\
ReadOnly":return` let ${t} post`;case"SlowS":return e?` made members wait ${Ze(e,"second")} between posts`:" turned slow mode off";case"NoCircles":return` let ${t} make circles`;case"Guarded":return` \
let ${e?"only the owner":"moderators"} set expiry and make large purges`;case"Heir":return e?" named the circle's heir":" named no heir";case"Closed":return e?" closed the group":" opened the group ag\
ain"}}function Sx(r){switch(r.kind){case"Name":return[" renamed this to ",ye(r.value)];case"Topic":return[" set the topic: ",ye(r.value)];case"History":return[r.value==="Full"?" opened history from he\
re on to newcomers":" closed history to newcomers"];case"RetentionS":return[r.value===null?" turned expiry off":` made messages expire after ${Ze(r.value,"second")}`];case"KeysOpen":return[` let ${r.value?
"every member":"only moderators"} set application keys`];case"Rule":return[Ex(r.value)];case"Key":return[r.value?" set the key ":" removed the key ",ye(r.name)]}}var Ax=1e3,Ox=80,vc=class{constructor(e,t,n){this.member=e;this.context=t;this.readBefore=n;this.end=e.floor,this.root.addEventListener("scroll",()=>this.isAtEnd&&this.noteEnd()),new ResizeObserver(()=>this.
isFollowing&&this.scrollToEnd()).observe(this.root)}member;context;readBefore;top=C("div","top");list=C("ol","");root=C("div","timeline",this.top,this.list);rows=[];end;endPx=0;purgesWhileLoading=null;get isAtEnd(){
return this.root.scrollHeight-this.root.scrollTop-this.root.clientHeight<Ox}get isFollowing(){return!!this.root.hidden||this.isAtEnd||this.root.scrollTop>=this.endPx}noteEnd(){this.endPx=this.root.scrollTop}get covered(){
let{floor:e,joined:t}=this.member;return{floor:e,joined:t,end:this.end}}append(e,t){this.end=t;let n=this.isFollowing,s=this.rowsOf(e);this.list.append(...s.map(({shown:i})=>i)),this.rows.push(...s);let o=e.
filter(({header:i})=>i.class==="Purge");if(this.withhold(o),this.purgesWhileLoading?.push(...o),n&&!this.purgesWhileLoading)for(let{shown:i}of this.rows.splice(0,Math.max(0,this.rows.length-Ax)))i.remove();
this.divide(0,1),this.divide(Math.max(this.rows.length-s.length,0),this.rows.length),this.drawTop(),n?this.scrollToEnd():this.endPx=Number.POSITIVE_INFINITY}keepOnly(e){let t=n=>e.has(n);this.end=e.keptBefore(
this.end);for(let{commit:n,shown:s}of this.rows)t(n.position)||s.remove();this.rows=this.rows.filter(({commit:n})=>t(n.position)),this.drawTop()}scrollToEnd(){this.root.hidden||(this.root.scrollTop=this.
root.scrollHeight,this.noteEnd())}rowsOf(e){return e.map(t=>({commit:t,shown:qm(t,this.context)}))}divide(e,t){this.rows.slice(e,t).forEach(({commit:n,shown:s},o)=>{let[i,a]=[this.rows[e+o-1],tu(n)],c=!i||
tu(i.commit)!==a;s.querySelector(".day")?.remove(),c&&s.prepend(C("div","day",a));let f=!c&&[i.shown,s].every(({className:l})=>l==="message");s.toggleAttribute("data-continues",f&&$m(i.commit,n))})}withhold(e){
if(e.length!==0)for(let[t,n]of this.rows.entries()){let s=n.shown.className==="message"&&e.find(i=>Ba(i,n.commit));if(!s)continue;let o=ru(n.commit,s.position);n.shown.replaceWith(o),n.shown=o,this.divide(
t,t+2)}}async loadOlder(e){let t=[];this.purgesWhileLoading=t,this.drawTop();let n=await this.readBefore(e).catch(i=>ft(i)),s=this.root.scrollHeight-this.root.scrollTop,o=this.rowsOf(n??[]);this.list.
prepend(...o.map(({shown:i})=>i)),this.rows.unshift(...o),this.divide(0,o.length+1),this.withhold(t),this.purgesWhileLoading=null,this.drawTop(),this.root.scrollTop=this.root.scrollHeight-s,this.endPx=
Number.POSITIVE_INFINITY}drawTop(){let{floor:e}=this.member,t=this.rows[0]?.commit.position??e,n=`${t} ${this.purgesWhileLoading!==null}`;if(this.top.dataset.state===n)return;if(this.top.dataset.state=
n,t>e){let i=je("older",()=>this.loadOlder(t),`Load older (${Ze(xe(t)-xe(e),"commit")} above your floor)`);i.disabled=this.purgesWhileLoading!==null,this.top.replaceChildren(i);return}let s=xe(e),o=s===
0n?"This is the start of the stream.":`The ${Ze(s,"commit")} before it ${s===1n?"is":"are"} not yours to read.`;this.top.replaceChildren(C("p","floor",C("strong","",`Your floor is #${e}.`),` ${o}`))}};var Mx=100,kc=class{constructor(e,t,n,s){this.kept=e;this.checks=n;let{group:o}=e;this.group=o,this.people=new yc(o,i=>this.notices.show(i,this.people.label(i)," has replaced their key.")),this.actions=
new uc(o,i=>this.select(i)),this.selected=o.id,this.context={me:t,checks:n,people:this.people,serverOf:i=>o.chain?.tenures[i]?.server,retract:i=>this.retract(i)},this.composer=new hc(o.id,(i,a)=>this.
send(i,a)),this.liveness=new dc(n,s),this.outbox=new wc(o,{shown:i=>this.streams.get(i)?.timeline.covered??null,reveal:i=>this.streams.get(i)?.timeline.scrollToEnd(),doubtTail:()=>this.liveness.reconnect(),
setAwaited:i=>this.liveness.setAwaited(i),keepReceipt:()=>e.save()})}kept;checks;streams=new Map;people;notices=new mc;group;context;actions;composer;outbox;liveness;selected;verifiedCommits=0;isBanned=!1;caughtUp=!1;async follow(e){
te("hall").hidden=!1;let{open:t}=this.kept;e.snapshot.streams.some(({state:o})=>o.head.stream===t)&&this.select(t),this.composer.focus(),e.snapshot.refusals.some(o=>o&&o!=="AlreadyMember")&&this.notices.
show("invite","Part of this invite is no longer good.");let n=new gc(this.group,this.people),s=new pc(this.group,()=>this.kept.save());te("notice").after(n.root,s.root),this.liveness.watch(e);try{for await(let o of e)
this.handle(o),this.liveness.handle(o),this.outbox.settle(),n.handle(o),o.kind==="Lost"&&s.draw(),this.kept.name=this.streams.get(this.group.id)?.state.settings.name??this.kept.name,this.kept.saveSoon(),
await nc()}finally{this.liveness.end()}this.composer.close(),n.root.remove(),this.kept.setEnd(this.isBanned?"banned":"out"),this.notices.show(this.group.id,this.isBanned?"You have been banned from thi\
s group.":"You are no longer a member of this group.")}handle(e){let{checks:t,group:n}=this;switch(e.kind){case"Snapshot":n.chain&&t.showChain(n.chain,n),t.showSnapshot(e.snapshot);for(let s of e.snapshot.
streams)this.open(s);for(let s of this.streams.keys())this.draw(s);for(let s of e.snapshot.disputed)this.notices.show(s,"A circle is left out: a former server showed you another history of it.");break;case"\
Commits":this.add(e),this.draw(e.stream);break;case"CaughtUp":this.caughtUp=!0;break;case"StreamRemoved":this.close(e.stream);break;case"Handoff":t.showChain(e.chain,n),this.notices.show("handoff",...this.
describeMove(e.chain));break}}describeMove({current:{copied:e,server:t},tenures:n}){if(e!==null)return[`The group has gone on from a copy. What was saved after ${new Date(e*1e3).toLocaleString()} may \
be lost.`];let s=this.checks.server(t);return n.at(-2)?.server===t?["The group's server, ",s,", has a new key. The owner signed for it."]:["The group was just handed to ",s,". The owner and both serve\
rs signed for it."]}open({state:e,member:t,numbering:n}){let s=e.head.stream,o={...t,floor:n.position(t.floor),joined:n.position(t.joined)},i=this.streams.get(s),a=i!==void 0&&i.numbering.parting(n)!==
null;if(s===this.group.id&&(this.people.holdTo(e.edits),a&&this.people.refresh(),this.people.setRow(this.context.me,t)),i?.timeline.member.joined===o.joined){this.setState(i,e),a&&i.timeline.keepOnly(
n),this.streams.set(s,{...i,numbering:n});return}i?.timeline.root.remove(),this.notices.drop(s),s===this.selected&&Br();let c=new vc(o,this.context,async u=>{let{page:h}=await this.group.read(s,{kind:"\
MessagesBefore",start:0n,end:u,count:Mx});return this.noteVerified(h),h.filter((d,m)=>m===0||!d.isSkippable)});c.root.hidden=s!==this.selected,te("timelines").append(c.root);let f=new xc(this.group,s,
this.people,()=>this.drawMembers()),l=i?.button??new bc(s===this.group.id?"wide":"circle",()=>this.select(s));i||te("streams").append(l.root),this.streams.set(s,{timeline:c,roster:f,button:l,numbering:n,
state:e,unread:0}),s===this.selected&&f.load(e),this.drawMembers()}close(e){let t=this.streams.get(e);t&&(t.timeline.root.remove(),t.button.root.remove(),this.streams.delete(e),this.notices.show(e,"Yo\
u are no longer in ",ye(t.state.settings.name),"."),this.drawMembers())}setState(e,t){let n=e.state.members!==t.members,s=e.state.settings.rules!==t.settings.rules;e.state=t,s&&this.drawActions(),n&&t.
head.stream===this.selected&&this.drawMembers(),[this.group.id,this.selected].includes(t.head.stream)&&e.roster.follow(t)}add({stream:e,state:t,end:n,...s}){let o=this.streams.get(e);if(!o)return;let i=[
...s.commits,...s.notices].sort((a,c)=>Number(a.index-c.index));if(this.setState(o,t),this.noteVerified(i),e===this.group.id){this.people.holdTo(t.edits),this.people.notePurges(i);let a=i.at(-1)?.entry?.
content;this.isBanned=a?.kind==="Ban"&&a.user===this.context.me}this.outbox.saw(i),o.timeline.append(i,n),this.caughtUp&&e!==this.selected&&(o.unread+=i.filter(({header:a})=>a.class==="Message").length)}noteVerified(e){
this.verifiedCommits+=e.length,this.checks.set("history","passed",`${Ze(this.verifiedCommits,"commit")} and their authors`)}select(e){this.selected=e,this.kept.open=e,this.kept.saveSoon(),this.liveness.
isFollowing&&Br(),this.composer.show(e);for(let[n,{timeline:s}]of this.streams)s.root.hidden=n!==e;let t=this.streams.get(e);t&&(t.unread=0),t?.timeline.scrollToEnd(),t?.roster.load(t.state),this.drawMembers();
for(let n of this.streams.keys())this.draw(n)}drawMembers(){let e=this.streams.get(this.selected);te("members").replaceChildren(...e?.roster.rows(e.state.members)??[]),this.people.draw(),this.drawActions()}drawActions(){
let e=t=>{let n=this.streams.get(t);return n&&{id:t,settings:n.state.settings,role:n.roster.roleOf(this.context.me)??n.timeline.member.role}};this.actions.draw(e(this.group.id),e(this.selected))}draw(e){
let t=this.streams.get(e);if(!t)return;let{state:n,unread:s}=t;if(t.button.draw(n.settings.name,s,e===this.selected),e===this.selected){let{name:o,topic:i}=n.settings;document.title=`${o} \xB7 Guildhall`,
te("title").replaceChildren(ye(o)),te("topic").replaceChildren(...i?[ye(i)]:[]),te("subtitle").replaceChildren(`${this.selected===this.group.id?"Group":"Circle"} of ${Ze(n.members,"member")}`,...i?[" \
\xB7 ",ye(i)]:[])}}send(e,t){let n=this.streams.get(e);if(!n)throw new J("NoAccess");this.liveness.checkHistory(),this.outbox.add(e,n.state.settings.name,t)}async retract({stream:e,position:t,entry:n}){
n&&await this.group.write(e,{kind:"Retract",position:t,salt_hash:E.salt(n.salt)})}};var Ec=class{constructor(e){this.account=e;te("restore").addEventListener("click",()=>this.restore()),this.remind()}account;remind(){let[e,t]=[nr().certificate!==null,lc()!==void 0],n=e?"Clearing this\
 browser's data would lose your groups.":"You have no recovery phrase. A lost key is lost for good, and a thief could lock you out.",s=je("link",()=>this.open(),e?"Save your recovery phrase":"Add a re\
covery phrase");te("reminder").replaceChildren(...e&&!t?[]:[ys(n," ",s)])}open(){let e=lc();e?this.showWords(e):nr().certificate?this.replace():this.add()}add(){sr("Add a recovery phrase",["Twelve wor\
ds will bring you back to your groups on any device, and shut a stolen one out."],"Make the phrase",async()=>{await this.account.addPhrase().finally(()=>this.remind()),this.open()})}showWords(e){let t=C(
"ol","",...e.split(" ").map(s=>C("li","",s)));t.translate=!1;let n=`Write these words down in their order, with ${location.host}. Whoever has them is you.`;sr("Your recovery phrase",[n,t],"I have writ\
ten them down",async()=>this.confirm())}confirm(){let t=["Type the words from your copy. This browser then forgets them.",je("link",()=>this.open(),"Show the words again")];this.show("Check your copy",
t,"Check",async n=>{await this.account.confirmSaved(n)})}replace(){let e="If a device of yours is lost or stolen, this shuts every other device out of your groups, and ends your invites.",t=je("link",
()=>this.restore(),"Replaced it on another device? Restore this one");this.show("Replace your key",[e,t],"Replace my key",async n=>{await this.account.replaceKey(n),location.reload()})}restore(){let e=`\
If ${location.host} is your home, the phrase brings back your key and your groups.`;this.show("Restore from your phrase",[e],"Restore",async t=>{await this.account.restore(t),location.reload()})}show(e,t,n,s){
let o={rows:3,required:!0,spellcheck:!1,autocomplete:"off",autocapitalize:"off"},i=Object.assign(C("textarea",""),o);sr(e,[...t,Ln("Recovery phrase",i)],n,()=>s(i.value).finally(()=>this.remind()))}};function nu(r,e,t){let[n,s]=[nr().public,Oo()||"You"],o=C("strong","",ye(s));o.dataset.key=n;let i=C("small","",Ir(n)," on ",ye(r.name));te("me").replaceChildren(rc(n,s),C("span","",o,i)),te("me").hidden=
!1,te("me").onclick=()=>{if(!t)return e.open();let a=ws(Object.assign(C("input",""),{value:o.textContent})),c=[Ln("Your name in this group",a),je("link",()=>e.open(),"Your key")];sr("Your account",c,"\
Save",async()=>{a.value.trim()!==o.textContent&&await t.setName(a.value.trim()),ic(a.value.trim()),o.replaceChildren(ye(a.value.trim()))})}}var Km={mode:"Messages"},wr=new sc;async function Tx(){let r=await fetch("v1/server").catch(()=>null);if(r?.status===404)throw new Error("this copy of the page names no home: it lacks the file v1/serv\
er");let e=r?.ok&&await r.json().catch(()=>null);if(!e)throw new ne([]);return{...e,web:e.web??new URL(".",location.href).href}}async function zm(r,e,t,n){let s=r.client(Oo()),o=new xs(s,t,n),{group:i}=o;
i.clearCursors(),wr.set("invite","passed",Ir(t),n?" from your invite":" from your last visit");let a=async()=>(wr.set("chain","running","Asking your home"),await r.registerUnlessSilent(s),wr.set("snap\
shot","running",n?"Joining":"Resuming"),(n?i.join(n,Km):i.resume(Km)).finally(()=>i.chain&&wr.showChain(i.chain,i)));try{let c=await Kt(a,f=>ft(f instanceof gt?f:"this group cannot be reached. The pag\
e keeps trying"));Br(),Nm(),o.name=c.snapshot.streams[0]?.state.settings.name,o.setEnd(null),r.list(s,i).catch(()=>{}),history.replaceState(null,"",`#${t}`),te("welcome").hidden=!0,nu(r.home,e,i),await new kc(
o,s.keyring.public,wr,()=>r.register(s)).follow(c)}catch(c){throw c instanceof Be&&o.save(),n||!(c instanceof J&&c.refusal==="NoAccess")?c:o.end==="banned"?new J("Banned"):(o.setEnd("out"),c)}}function Vm(r){
wr.failRunning(),te("hall").hidden||wr.set("tail","failed","Stopped"),ft(r)}function Wm(r,e,t){let n=te("invite"),s=ws(te("name")),o=te("join-button");te("welcome").hidden=!1,s.value=Oo();let i=bs().filter(
({end:l})=>!l),a=i.map(({id:l,name:u})=>Object.assign(C("a","",C("span","unseen","Return to "),ye(u)),{href:`#${l}`}));te("groups").replaceChildren(...a.map(l=>C("li","",l))),i.length>0&&(te("greeting").
textContent="Welcome back"),te("join").addEventListener("submit",async l=>{l.preventDefault(),Br(),o.disabled=!0;try{let u=wn(n.value);ic(s.value.trim()),await zm(r,e,u.group,u)}catch(u){te("invite-fi\
eld").hidden=!1,Vm(u)}o.disabled=!1});let c=()=>{s.disabled=i.some(({id:l})=>l===Rx(n.value)),te("name-field").hidden=s.disabled};if(n.addEventListener("input",c),!t)return;if(/^[0-9a-f]{64}$/.test(t))
throw new Error("this browser does not know that group. Restore from your phrase, or join by an invite");wr.set("invite","running");let f=wn(t);wr.set("invite","passed",Ir(f.group)," from your invite"),
n.value=t,c(),te("invite-field").hidden=!0,te("greeting").textContent=s.disabled?"You are in this group already":"You are invited",(s.disabled?o:s).focus()}function Rx(r){try{return wn(r).group}catch{
return null}}function _x(){return location.hash.slice(1).replace(/%([0-9a-f]{2})/gi,(r,e)=>String.fromCharCode(Number.parseInt(e,16)))}async function Lx(){if(top!==self)throw new Error("this page does\
 not run inside another");addEventListener("hashchange",()=>location.reload()),Cm();let r=new fc(await Kt(Tx,()=>ft("this site cannot be reached. The page keeps trying")));Br();let[e,t]=[new Ec(r),_x()];
if(nu(r.home,e),!oc(t))return Wm(r,e,t);try{await zm(r,e,t,null)}catch(n){if(!(n instanceof J&&te("hall").hidden))throw n;wr.set("snapshot","waiting","Refused"),ft(n),Wm(r,e,"")}}Lx().catch(Vm);
/*! Bundled license information:

@noble/ciphers/utils.js:
  (*! noble-ciphers - MIT License (c) 2023 Paul Miller (paulmillr.com) *)

@noble/curves/utils.js:
@noble/curves/abstract/modular.js:
@noble/curves/abstract/curve.js:
@noble/curves/abstract/edwards.js:
@noble/curves/abstract/montgomery.js:
@noble/curves/ed25519.js:
  (*! noble-curves - MIT License (c) 2022 Paul Miller (paulmillr.com) *)

@scure/bip39/index.js:
  (*! scure-bip39 - MIT License (c) 2022 Patricio Palladino, Paul Miller (paulmillr.com) *)

@scure/base/index.js:
  (*! scure-base - MIT License (c) 2022 Paul Miller (paulmillr.com) *)
*/
