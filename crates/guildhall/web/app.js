var bm=r=>r/2**32|0,vm=r=>r>>>0;function Dl(r,e,t,n){let s=bm(t),o=vm(t);r.setUint32(e,n?o:s,n),r.setUint32(e+4,n?s:o,n)}function Ao(r){return r instanceof Uint8Array||ArrayBuffer.isView(r)&&r.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in r&&r.BYTES_PER_ELEMENT===1}var Oo=r=>r?`"${r}" `:"";function mr(r,e=""){if(typeof r!="number")throw new TypeError(Oo(e)+"expected number, got "+typeof r);if(!Number.isSafeInteger(r)||r<0)throw new RangeError(Oo(e)+"expected integer >= 0, got "+r);return r}function jl(r,e=""){if(typeof r!="boolean")throw new TypeError(Oo(e)+"expected boolean, got type="+typeof r);return r}function Lt(r,e,t=""){if(Ao(r)&&(e===void 0||r.length===e))return r;e!==void 0&&mr(
e,"length");let n=Ao(r),s=e!==void 0?` of length ${e}`:"",o=n?`length=${r.length}`:`type=${typeof r}`,i=Oo(t)+"expected Uint8Array"+s+", got "+o;throw n?new RangeError(i):new TypeError(i)}function mc(r,e=!0){if(e!==!0&&e!==!1)throw new TypeError('"checkFinished" expected boolean, got type='+typeof e);if(r.destroyed)throw new Error("hash was destroyed");if(e&&r.finished)throw new Error(
"digest() was already called")}function ql(r,e){Lt(r,void 0,"output");let t=e.outputLen;if(!(r.length>=t))throw new RangeError('"output" expected length >= '+t)}function Mo(...r){for(let e=0;e<r.length;e++)r[e].fill(0)}function gc(r){return new DataView(r.buffer,r.byteOffset,r.byteLength)}var $l=typeof Uint8Array.from([]).toHex=="function"&&typeof Uint8Array.fromHex=="function",km=Array.from({length:256},(r,e)=>e.toString(16).padStart(2,"0"));function Ke(r){if(Lt(r),$l)return r.toHex();
let e=[],t="";for(let n of r)e.push(km[n]),e.length===4096&&(t+=e.join(""),e.length=0);return t+e.join("")}function Fl(r){return r>=48&&r<=57?r-48:r>=65&&r<=70?r-55:r>=97&&r<=102?r-87:void 0}function Pe(r){
if(typeof r!="string")throw new TypeError("hex string expected, got "+typeof r);if($l)try{return Uint8Array.fromHex(r)}catch(s){throw s instanceof SyntaxError?new RangeError(s.message):s}let e=r.length,
t=e/2;if(e%2)throw new RangeError("hex string expected, got unpadded hex of length "+e);let n=new Uint8Array(t);for(let s=0,o=0;s<t;s++,o+=2){let i=Fl(r.charCodeAt(o)),a=Fl(r.charCodeAt(o+1));if(i===void 0||
a===void 0){let c=r[o]+r[o+1];throw new RangeError('hex string expected, got non-hex character "'+c+'" at index '+o)}n[s]=i*16+a}return n}function Mt(...r){let e=0;for(let n=0;n<r.length;n++){let s=r[n];Lt(s),e+=s.length}let t=new Uint8Array(e);for(let n=0,s=0;n<r.length;n++){let o=r[n];t.set(o,s),s+=o.length}return t}function wc(r,e,t,n=!1){let s=Uint8Array.prototype,o=Object.getPrototypeOf,i=ArrayBuffer.isView,a=Object.prototype.hasOwnProperty,c=Object.getOwnPropertyDescriptor(o(s),Symbol.toStringTag).get;return Object.
freeze(Object.assign((l,u)=>n&&u!==void 0||!i(l)||o(l)!==s||c.call(l)!=="Uint8Array"||a.call(l,"length")||a.call(l,"buffer")||a.call(l,"byteOffset")||a.call(l,"byteLength")||l.length>e?r(l,u):t(l,l.length),
r))}function Em(r,e,t){let n=e(void 0);return r.outputLen=n.outputLen,r.blockLen=n.blockLen,r.canXOF=n.canXOF,r.create=s=>e(s),t&&Object.assign(r,t),Object.freeze(r)}function yc(r,e){return Em((n,s)=>{
let o=r(s);try{return o.update(n).digest()}catch(i){throw o.destroy(),i}},r,e)}function Ln(r=32){mr(r,"bytesLength");let e=typeof globalThis=="object"?globalThis.crypto:null;if(typeof e?.getRandomValues!="function")throw new Error("crypto.getRandomValues must be defined");if(r>65536)
throw new RangeError(`"bytesLength" expected <= 65536, got ${r}`);return e.getRandomValues(new Uint8Array(r))}var xc=r=>({oid:Uint8Array.from([6,9,96,134,72,1,101,3,4,2,r])});var ys=class{blockLen;outputLen;canXOF=!1;padOffset;isLE;buffer;view;finished=!1;length=0;pos=0;destroyed=!1;constructor(e,t,n,s){mr(e,"blockLen"),mr(t,"outputLen"),mr(n,"padOffset"),jl(s,"isLE"),this.
blockLen=e,this.outputLen=t,this.padOffset=n,this.isLE=s,this.buffer=new Uint8Array(e),this.view=gc(this.buffer)}update(e){mc(this),Lt(e);let{view:t,buffer:n,blockLen:s}=this,o=e.length,i=!1;for(let a=0;a<
o;){let c=Math.min(s-this.pos,o-a);if(c===s){if(o-a<2*s&&e.byteLength-a>=s){n.set(o===s?e:e.subarray(a,a+s)),this.process(t,0),n.fill(0),a+=s,i=!0;continue}let f=gc(e);for(;s<=o-a;a+=s)this.process(f,
a);i=!0;continue}n.set(a===0&&c===o?e:e.subarray(a,a+c),this.pos),this.pos+=c,a+=c,this.pos===s&&(this.process(t,0),this.pos=0,i=!0)}return this.length+=e.length,i&&this.roundClean(),this}digestInto(e){
mc(this),ql(e,this),this.finished=!0;let{buffer:t,view:n,blockLen:s,isLE:o}=this,{pos:i}=this;t[i++]=128,t.fill(0,i),this.padOffset>s-i&&(this.process(n,0),t.fill(0)),Dl(n,s-8,this.length*8,o),this.process(
n,0),this.roundClean();let a=this.outputLen,c=a/4,f=this.get();if(a%4||c>f.length)throw new Error("invalid outputLen");for(let l=0,u=0;l<c;l++,u+=4){let h=f[l];o?(e[u]=h,e[u+1]=h>>>8,e[u+2]=h>>>16,e[u+
3]=h>>>24):(e[u]=h>>>24,e[u+1]=h>>>16,e[u+2]=h>>>8,e[u+3]=h)}}digest(){let{buffer:e,outputLen:t}=this;this.digestInto(e);let n=e.slice(0,t);return this.destroy(),n}_cloneIntoMeta(e){let{buffer:t,length:n,
finished:s,destroyed:o,pos:i}=this;return e.destroyed=o,e.finished=s,e.length=n,e.pos=i,i&&e.buffer.set(t),e}clone(){return this._cloneInto()}};function bc(r,e,t){let n=0;for(let s=2,o=0;o<r.length;s++){
let i=2;for(;s%i;)i++;if(i===s){let a=e(s)%1*4294967296|0;r[o++]=a,n=(n<<5)-n+a|0}}if(n!==t)throw new Error("invalid SHA2 constants");return r}var vc=bc(new Uint32Array(8),Math.sqrt,-1516613119);var kc=Uint32Array.from([1779033703,4089235720,3144134277,2227873595,1013904242,4271175723,2773480762,1595750129,1359893119,2917565137,2600822924,725511199,528734635,4215389547,1541459225,327033209]);var Kl=bc(new Int32Array(64),Math.cbrt,-366505483),To=new Int32Array(new ArrayBuffer(64)),Ec=!1;function Wl(r,e,t){r[e]=t>>>24,r[e+1]=t>>>16,r[e+2]=t>>>8,r[e+3]=t}var Sm=new Int32Array(8);function Gl(r,e){
let t=r[0],n=r[1],s=r[2],o=r[3],i=r[4],a=r[5],c=r[6],f=r[7],l=0,u=0;for(let h=0;h<64;h+=2){let d=h&15,m=e[d];if(h>=16){let b=e[d+1&15],y=e[d+14&15];m=(m+((b>>>7|b<<25)^(b>>>18|b<<14)^b>>>3)|0)+(e[d+9&
15]+((y>>>17|y<<15)^(y>>>19|y<<13)^y>>>10)|0)|0,e[d]=m}l=((f+Kl[h]|0)+m|0)+(c^i&(a^c))|0,l=l+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&n^s&(t^n))|
0,f=c,c=a,a=i,i=o+l|0,o=s,s=n,n=t,t=l+u|0;let g=h+1&15,p=e[g];if(h>=16){let b=e[g+1&15],y=e[g+14&15];p=(p+((b>>>7|b<<25)^(b>>>18|b<<14)^b>>>3)|0)+(e[g+9&15]+((y>>>17|y<<15)^(y>>>19|y<<13)^y>>>10)|0)|0,
e[g]=p}l=((f+Kl[h+1]|0)+p|0)+(c^i&(a^c))|0,l=l+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&n^s&(t^n))|0,f=c,c=a,a=i,i=o+l|0,o=s,s=n,n=t,t=l+u|0}r[0]=
t+r[0]|0,r[1]=n+r[1]|0,r[2]=s+r[2]|0,r[3]=o+r[3]|0,r[4]=i+r[4]|0,r[5]=a+r[5]|0,r[6]=c+r[6]|0,r[7]=f+r[7]|0}function Am(r,e,t,n,s,o){o.set(t);for(let a=0;;a+=64){let c=Math.min(64,Math.max(0,e-a)),f=0;
for(;f+4<=c;f+=4){let d=a+f;s[f>>>2]=r[d]<<24|r[d+1]<<16|r[d+2]<<8|r[d+3]}for(let d=f>>>2;d<16;d++)s[d]=0;let l=0,u=24;for(;f<c;f++,u-=8)l|=r[a+f]<<u;e>=a&&c<64&&(s[f>>>2]=l|128<<u);let h=e-a<56;if(h&&
(s[15]=e*8),Gl(o,s),h)break}let i=new Uint8Array(n);for(let a=0;a<n;a+=4)Wl(i,a,o[a>>>2]);return i}function Om(r,e,t,n){let s=!Ec,o=s?To:new Int32Array(16),i=s?Sm:new Int32Array(8);s&&(Ec=!0);try{return Am(
r,e,t,n,o,i)}finally{for(let a=0;a<16;a++)o[a]=0;for(let a=0;a<8;a++)i[a]=0;s&&(Ec=!1)}}function Mm(r,e){let t=r.outputLen;return wc(r,119,(n,s)=>Om(n,s,e,t))}var Ac=class extends ys{S;constructor(e,t){
super(64,e,8,!1);let n=new Int32Array(8);n.set(t),this.S=n}get(){return this.S}_cloneInto(e){return(e||=new this.constructor).S.set(this.S),this._cloneIntoMeta(e)}process(e,t){for(let n=0;n<16;n++,t+=
4)To[n]=e.getInt32(t,!1);Gl(this.S,To)}roundClean(){for(let e=0;e<16;e++)To[e]=0}destroy(){this.destroyed=!0,this.buffer.fill(0);for(let e=0;e<8;e++)this.S[e]=0}},Oc=class extends Ac{constructor(){super(
32,vc)}};var zl=(()=>{let r=new Uint32Array(160),e=BigInt,t=e(2),n=e(3),s=e(2**32);for(let o=2,i=0;i<160;o++){let a=2;for(;o%a;)a++;if(a<o)continue;let c=e(o)<<e(192),f=e(Math.ceil(Math.cbrt(o)*2**40))<<e(24),
l;do l=f,f=(t*l+c/(l*l))/n;while(f<l);r[i++]=Number(l/s),r[i++]=Number(l%s)}return r})(),Ro=new Uint32Array(16),_o=new Uint32Array(16),Tm=new Int32Array(16),Sc=!1;function Xl(r,e,t){let n=r[0]|0,s=r[1]|
0,o=r[2]|0,i=r[3]|0,a=r[4]|0,c=r[5]|0,f=r[6]|0,l=r[7]|0,u=r[8]|0,h=r[9]|0,d=r[10]|0,m=r[11]|0,g=r[12]|0,p=r[13]|0,b=r[14]|0,y=r[15]|0;for(let k=0;k<80;k++){let M=k&15;if(k>=16){let O=e[M+1&15],B=t[M+1&
15],H=e[M+14&15],G=t[M+14&15],Q=O>>>1^B<<31^O>>>8^B<<24^O>>>7,oe=O<<31^B>>>1^O<<24^B>>>8^O<<25^B>>>7,se=H>>>19^G<<13^H<<3^G>>>29^H>>>6,Ee=H<<13^G>>>19^H>>>29^G<<3^H<<26^G>>>6,Be=t[M+9&15]+t[M]+(oe>>>0)+
(Ee>>>0);e[M]=e[M+9&15]+e[M]+Q+se+(Be/2**32|0),t[M]=Be}let v=u>>>14^h<<18^u>>>18^h<<14^u<<23^h>>>9,D=u<<18^h>>>14^u<<14^h>>>18^u>>>9^h<<23,N=(y>>>0)+zl[2*k+1]+t[M]+((p^h&(m^p))>>>0)+(D>>>0),X=b+zl[2*k]+
e[M]+(g^u&(d^g))+v,z=n>>>28^s<<4^n<<30^s>>>2^n<<25^s>>>7,V=n<<4^s>>>28^n>>>2^s<<30^n>>>7^s<<25,Y=n&o^a&(n^o),Z=s&i^c&(s^i);b=g,y=p,g=d,p=m,d=u,m=h;let K=(l>>>0)+N;u=f+X+(K/2**32|0)|0,h=K|0,f=a,l=c,a=o,
c=i,o=n,i=s;let W=N+(V>>>0)+(Z>>>0);n=X+z+Y+(W/2**32|0)|0,s=W|0}let x=(r[1]>>>0)+(s>>>0);r[0]+=n+(x/2**32|0),r[1]=x,x=(r[3]>>>0)+(i>>>0),r[2]+=o+(x/2**32|0),r[3]=x,x=(r[5]>>>0)+(c>>>0),r[4]+=a+(x/2**32|
0),r[5]=x,x=(r[7]>>>0)+(l>>>0),r[6]+=f+(x/2**32|0),r[7]=x,x=(r[9]>>>0)+(h>>>0),r[8]+=u+(x/2**32|0),r[9]=x,x=(r[11]>>>0)+(m>>>0),r[10]+=d+(x/2**32|0),r[11]=x,x=(r[13]>>>0)+(p>>>0),r[12]+=g+(x/2**32|0),
r[13]=x,x=(r[15]>>>0)+(y>>>0),r[14]+=b+(x/2**32|0),r[15]=x}function Vl(r,e,t){if(t+4<=e)return r[t]<<24|r[t+1]<<16|r[t+2]<<8|r[t+3];let n=0;for(let s=0;s<4&&t+s<=e;s++)n|=(t+s<e?r[t+s]:128)<<24-8*s;return n}
function Rm(r,e,t,n,s,o,i){s.set(t);let a=e<112?128:256;for(let f=0;f<a;f+=128){for(let l=0;l<16;l++)o[l]=Vl(r,e,f+l*8),i[l]=Vl(r,e,f+l*8+4);f+128===a&&(i[15]=e*8),Xl(s,o,i)}let c=new Uint8Array(n);for(let f=0;f<
n;f+=4)Wl(c,f,s[f>>>2]);return c}function _m(r,e,t,n){let s=!Sc,o=s?Tm:new Int32Array(16),i=s?Ro:new Uint32Array(16),a=s?_o:new Uint32Array(16);s&&(Sc=!0);try{return Rm(r,e,t,n,o,i,a)}finally{Mo(o,i,a),
s&&(Sc=!1)}}function Lm(r,e){let t=r.outputLen;return wc(r,239,(n,s)=>_m(n,s,e,t))}var Mc=class extends ys{S;constructor(e,t){super(128,e,16,!1),this.S=new Int32Array(t)}get(){return this.S}_cloneInto(e){
return(e||=new this.constructor).S.set(this.S),this._cloneIntoMeta(e)}process(e,t){for(let n=0;n<16;n++,t+=8)Ro[n]=e.getUint32(t),_o[n]=e.getUint32(t+4);Xl(this.S,Ro,_o)}roundClean(){Mo(Ro,_o)}destroy(){
this.destroyed=!0,Mo(this.buffer,this.S)}},Tc=class extends Mc{constructor(){super(64,kc)}};var Lo=Mm(yc(()=>new Oc,xc(1)),vc);var Rc=Lm(yc(()=>new Tc,xc(3)),kc);var _e=class extends Error{failure;name="Lie";constructor(e){super(`a server's answer failed the check "${e}"`),this.failure=e}};function w(r,e){if(!r)throw new _e(e)}var Io=Array.from("0123456789abcdef",r=>r.charCodeAt(0)),Yl=Float64Array.from({length:128},(r,e)=>Io.includes(e)?Io.indexOf(e):Number.NaN),Im=54e4,It=class{bytes;offset=0;items=0;constructor(e){this.bytes=
e}count(e){let t=this.length(e);return this.items+=t,w(this.items<=Im+this.bytes.length/32,"Malformed"),t}get left(){return this.bytes.length-this.offset}skip(e){return w(e<=this.left,"Malformed"),this.
offset+=e,this.offset-e}take(e){return this.bytes.subarray(this.skip(e),this.offset)}hex(e){let t=[];for(let n=this.skip(e);n<this.offset;n++){let s=this.bytes[n];t.push(Io[s>>4],Io[s&15])}return String.
fromCharCode(...t)}number(e){let t=0;for(let n=this.skip(e),s=this.offset-1;s>=n;s--)t=t*256+this.bytes[s];return t}length(e=2**31-1){let t=0;for(let n=0;n<5;n++){let s=this.number(1);if(t+=(s&127)*128**
n,s<128)return w((s>0||n===0)&&t<=e&&t<=this.left,"Malformed"),t}throw new _e("Malformed")}},xs=class{buffer=new Uint8Array(64);size=0;grow(e){if(this.size+e>this.buffer.length){let t=new Uint8Array(2*
(this.size+e));t.set(this.buffer),this.buffer=t}return this.size+=e,this.size-e}put(e){let t=this.grow(e.length);this.buffer.set(e,t)}hex(e){for(let t=this.grow(e.length/2),n=0;n<e.length;t++,n+=2){let s=16*
Yl[e.charCodeAt(n)]+Yl[e.charCodeAt(n+1)];if(Number.isNaN(s))throw new RangeError("expected lower-case hexadecimal digits");this.buffer[t]=s}}number(e,t){if(!Number.isInteger(t)||t<0||t>=256**e)throw new RangeError(
`${t} does not fit in ${e} bytes`);for(let n=this.grow(e),s=t;n<this.size;n++,s>>>=8)this.buffer[n]=s}length(e){let t=e;for(;t>=128;t>>>=7)this.number(1,t&127|128);this.number(1,t)}clear(){this.size=0}finish(){
return this.buffer.subarray(0,this.size)}};function ie(r,e){let t=new xs;return r.write(t,e),t.finish()}function Ze(r,e){let t=new It(e),n=r.read(t);return w(t.left===0,"Malformed"),n}function Zl(r,e){let t=new It(e),n=r.read(t),s=new Map;for(let o=-1;t.left>0;){let i=t.number(1);w(i>o,"Malformed"),s.set(i,t.take(t.length())),o=i}return{value:n,additions:s}}function Jl(r){return{read:e=>e.
number(r),write:(e,t)=>e.number(r,t)}}var lt=Jl(1),L=Jl(4),P={read:r=>BigInt(r.number(4))+(BigInt(r.number(4))<<32n),write(r,e){r.number(4,Number(e&0xffffffffn)),r.number(4,Number(e>>32n))}};function kt(...r){
return{read(e){let t=r[e.number(1)];return w(t!==void 0,"Malformed"),t},write(e,t){let n=r.indexOf(t);if(n<0)throw new RangeError(`${String(t)} is not one of ${r.join(", ")}`);e.number(1,n)}}}var We=kt(
!1,!0),ot={read:r=>new Uint8Array(r.take(r.length())),write(r,e){r.length(e.length),r.put(e)}},Bm=new TextDecoder("utf-8",{fatal:!0,ignoreBOM:!0}),Cm=new TextEncoder;function Br(r){return Cm.encode(r)}
var ke={read(r){try{return Bm.decode(r.take(r.length()))}catch{throw new _e("Malformed")}},write:(r,e)=>ot.write(r,Br(e))};function In(r){return{read:e=>e.hex(r),write(e,t){if(t.length!==2*r)throw new RangeError(
`expected ${2*r} hexadecimal digits`);e.hex(t)}}}function U(r){return{read:e=>We.read(e)?r.read(e):null,write(e,t){We.write(e,t!==null),t!==null&&r.write(e,t)}}}function R(r,e){return{read(t){let n=[];
for(let s=t.count(e);s>0;s--)n.push(r.read(t));return n},write(t,n){t.length(n.length);for(let s of n)r.write(t,s)}}}function ge(r,e){return{read:t=>[r.read(t),e.read(t)],write(t,n){r.write(t,n[0]),e.
write(t,n[1])}}}function Ql(r,e){let t=R(ge(ke,r),e),n=([s])=>Ke(ie(ke,s));return{read(s){let o=t.read(s),i=o.map(n);return w(i.every((a,c)=>(i[c-1]??"")<a),"Malformed"),new Map(o)},write:(s,o)=>t.write(
s,[...o].sort((i,a)=>n(i)<n(a)?-1:1))}}function T(r){let e=Object.entries(r).map(([t,n])=>({name:t,field:n}));return{read(t){let n={};for(let{name:s,field:o}of e)n[s]=o.read(t);return n},write(t,n){for(let{
name:s,field:o}of e)o.write(t,n[s])}}}function Bo(r,e){return{read:t=>({...r.read(t),...e.read(t)}),write(t,n){r.write(t,n),e.write(t,n)}}}function Co(r,e){let[t,n]=[kt(0,1,2),U(r)];return{read(s){let o=t.
read(s);return o===2?[n.read(s),e.read(s)]:[o===1?r.read(s):null,void 0]},write(s,[o,i]){i!==void 0&&t.write(s,2),n.write(s,o),i!==void 0&&e.write(s,i)}}}function Ho(r,e,t){return{read:n=>e(r.read(n)),
write:(n,s)=>r.write(n,t(s))}}var rn={value:kt()};function ye(r){let e=Object.entries(r).map(([n,s])=>({kind:n,body:T(s)})),t=kt(...e);return{read(n){let{kind:s,body:o}=t.read(n);return{kind:s,...o.read(
n)}},write(n,s){let o=e.find(({kind:i})=>i===s.kind);if(!o)throw new RangeError(`unknown kind ${String(s.kind)}`);t.write(n,o),o.body.write(n,s)}}}var Bn=3,Cr=1,eu=2,ut=3,tr=1,bs=4,S=In(32),_=In(32),je=In(64),Je=In(16),He="00".repeat(32);function ae(r){return T({value:r,signature:je})}var _c=kt("Member","Moderator","Owner"),vs=kt("SinceJoin","Fu\
ll"),Uo=T({name:ke,home:U(_)}),Lc=ye({Salt:{value:Je},Hash:{value:S}}),No=T({position:P,cover:Lc}),Ic=In(16),Hm=ye({Homeless:{},Home:{home:_},Demoted:{home:U(_),demoted:P},Named:{home:U(_),demoted:U(P),
naming:No},Keyed:{home:U(_),demoted:U(P),naming:U(No),recovery:Ic,number:L}}),Hr=Ho(T({role:_c,joined:P,joined_at:L,floor:P,name:ke,end:Hm}),({name:r,end:e,...t})=>{let{home:n,demoted:s,naming:o}={home:null,
demoted:null,naming:null,...e},i=e.kind==="Keyed"?{recovery:e.recovery,number:e.number}:{recovery:null,number:0};return{...t,profile:{name:r,home:n},demoted:s,naming:o,keys:i}},({profile:{name:r,home:e},
demoted:t,naming:n,keys:{recovery:s,number:o},...i})=>s?{...i,name:r,end:{kind:"Keyed",home:e,demoted:t,naming:n,recovery:s,number:o}}:{...i,name:r,end:n?{kind:"Named",home:e,demoted:t,naming:n}:t===null?
e===null?{kind:"Homeless"}:{kind:"Home",home:e}:{kind:"Demoted",home:e,demoted:t}}),tu=T({expires:L,uses:U(L)}),Nm=T({maker:_,position:P,use:ye({Link:{},Offer:{},Gated:{gate:T({is_paused:We,per_minute:U(
L)})}})}),Po=Ho(T({expires:L,end:Co(L,Nm)}),({expires:r,end:[e,t]})=>({expires:r,uses:e,origin:t?{maker:t.maker,position:t.position,is_offer:t.use.kind==="Offer"}:null,gate:t?.use.kind==="Gated"?t.use.
gate:{is_paused:!1,per_minute:null}}),({expires:r,uses:e,origin:t,gate:n})=>{let s={kind:t?.is_offer?"Offer":"Link"},o=n.is_paused||n.per_minute!==null?{kind:"Gated",gate:n}:s;return{expires:r,end:[e,
t?{...t,use:o}:void 0]}}),Bc=T({user:_,time:L}),Um=T({read_only:We,slow_s:L,no_circles:We,guarded:We,heir:U(_),closed:We}),Cc={read_only:!1,slow_s:0,no_circles:!1,guarded:!1,heir:null,closed:!1},Do=Ho(
T({name:ke,topic:ke,full_since:U(P),retention_s:U(L),keys_open:We,keys:Ql(ot,128),end:Co(P,Co(Bc,T({losses:R(P,1024),namings:ge(U(No),U(No)),rules:Um})))}),({end:[r,e],...t})=>({...t,seal:r,format:e===
void 0?Cr:e[1]===void 0?eu:ut,closed:e?.[0]??null,losses:e?.[1]?.losses??[],namings:e?.[1]?.namings??[null,null],rules:e?.[1]?.rules??Cc}),({seal:r,format:e,closed:t,losses:n,namings:s,rules:o,...i})=>{
let a=[t,e>eu?{losses:n,namings:s,rules:o}:void 0];return{...i,end:[r,e>Cr?a:void 0]}}),nn=T({settings:S,roster:S,members:P,bans:S,invites:S}),ks=ye({Settings:{value:S},Roster:{root:S,members:P},Bans:{
value:S},Invites:{value:S}});function Es(r){return ye({Empty:{},Leaf:{key:_,value:r},Branch:{},Pruned:{value:S}})}var Cn=T({version:lt,owner:_,server:_,salt:Je}),Hn=T({version:lt,group:S,previous:S,tenure:L,server:_}),Fo=T({order:ae(Hn),key:_}),Nn=T({version:lt,group:S,previous:S,owner:_}),Pm=T({shared:L,records:ot,
owner:_,owner_key:_,has_standing_order:We}),Ss=T({version:lt,group:S,after:S,server:_,overrules:U(Pm)}),Hc=T({version:lt,group:S,previous:S,tenure:L,server:_,key:_,number:L,copied:L,order:U(ae(Ss)),entrustment:U(
je)}),Dm=ye({StandingOrder:{value:We},Standby:{value:U(_)},OwnerKey:{value:_}}),Nr=T({version:lt,group:S,previous:S,change:Dm}),pt=ye({Genesis:{charter:ae(Cn),key:_,signature:je},Handoff:{succession:ae(
Fo),release:je},Owner:{change:ae(Nn),witness:je},Loss:{value:Hc,signature:je},Amendment:{amendment:ae(Nr),consent:U(je),witness:je}}),ze=T({server:_,addresses:R(ke,8)}),jo=T({hint:ze,serial:P,name:ke,
web:U(ke)}),ru=ye({Card:{value:ae(jo)},Hint:{value:ze}}),Kt=T({skipped:L,records:R(pt),card:U(ae(jo))});var Bt=T({recovery:_,appointment:je,number:L,key:_,signature:je}),nu=ye({First:{},Appointing:{value:Ic},Certified:{value:Bt}}),Nc=ye({First:{value:S},Group:{id:S,hints:R(ze)},Handle:{value:ke}}),Uc=T(
{number:U(L),bytes:ot}),Pc=T({user:_,certificate:Bt,notes:R(Uc),groups:R(S)}),qo=T({home:_,vault:Pc}),$o=T({home:_,recovery:_}),Ko=T({user:_,home:_,handle:ke});var Fm=ye({ReadOnly:{value:We},SlowS:{value:L},NoCircles:{value:We},Guarded:{value:We},Heir:{value:U(_)},Closed:{value:We}}),jm=ye({Name:{value:ke},Topic:{value:ke},History:{value:vs},RetentionS:{value:U(
L)},KeysOpen:{value:We},Key:{name:ke,value:U(ot)},Rule:{value:Fm}}),zo=ye({Message:{content_type:ke,body:ot},Create:{name:ke,history:vs,profile:Uo},Join:{invite:_,proof:je,profile:Uo},Add:{user:_},Leave:{},
Kick:{user:_},Ban:{user:_},Unban:{user:_},SetRole:{user:_,role:_c},SetProfile:{value:Uo},Set:{value:jm},Invite:{key:_,terms:tu},Revoke:{key:_},Retract:{position:P,salt_hash:S},Purge:{ranges:R(T({start:P,
end:P}))},PassOwnership:{user:_,record:U(ae(Nn))},Removal:{user:_},Expire:{before:P,retention_s:L},Seal:{position:P,previous:S,server:_},HandoffAborted:{server:_},Upgrade:{},Offer:{user:_},Accept:{},Decline:{},
Close:{value:Bc},Home:{home:_,contacts:R(ru,4)},SetName:{value:ke},SetHome:{value:U(_)},Loss:{tenure:L,first_lost:P,owner:U(T({user:_,is_admitted:We}))},Certify:{user:_,certificate:Bt},PauseInvite:{key:_,
is_paused:We},RateInvite:{key:_,per_minute:U(L)},Standby:{value:U(ze)}}),su=T({turn:U(L),covers:R(U(Lc),2),signer:nu}),As={turn:null,covers:[],signer:{kind:"First"}},ou=T({version:lt,author:_,salt:Je,
deadline:L,content:zo}),Dc={read(r){let e=ou.read(r);return{...e,annex:e.version<ut?As:su.read(r)}},write(r,e){ou.write(r,e),e.version>=ut&&su.write(r,e.annex)}},sn=Bo(Dc,T({signature:je})),Ct=T({stream:S,
entry:sn}),qm=kt("Message","Purge","State","Seal"),iu=ye({Full:{time:L,entry:sn,changes:R(ks)},Withheld:{time:L,author:S,entry:S,purge:P},Stripped:{time:L,entry:sn,changes:R(ks),purge:P}}),gr=T({stream:S,
position:P,previous:S,tree:S,tenure:L,time:L,class:qm,messages:P,state:S,author:S,entry:S}),Ur=T({stream:S,position:P,id:S}),au=T({position:P,previous:S,peaks:R(S),roots:nn,messages:P,tenure:L,time:L});var cu=kt("NoAccess","InviteInvalid","Banned","AlreadyMember","NotAllowed","NoSuchTarget","TooLarge","Misplaced","OwnerMustStay","DeadlinePassed","DeadlineTooFar","BadSignature","WrongHome","StaleChai\
n","HandoffUnderWay","NotMember","Unsettled","WrongTurn","WrongKey","ReadOnly","SlowMode","NoCircles","Guarded","InvitePaused","InviteBusy","GroupClosed"),$m={read(r){let e=cu.read(r);return e==="Wron\
gTurn"||e==="WrongKey"||e==="SlowMode"||e==="InviteBusy"?{kind:e,value:L.read(r)}:e},write(r,e){cu.write(r,Pr(e)),typeof e!="string"&&L.write(r,e.value)}};function Pr(r){return typeof r=="string"?r:r.
kind}function Wo(r){return jc(r,"WrongTurn")}function jc(r,e){let t=r?.kind==="Refused"&&r.value;return typeof t=="object"&&t.kind===e?t.value:null}var Km=T({circle:S,name:ke,maker:_,expires:L}),zm=ye(
{SourceUnconfirmed:{},TargetUnconfirmed:{},TargetAhead:{value:L},TargetBehind:{value:L}}),Vm=ye({Declined:{},Stalled:{},CopyFailed:{},Incompatible:{value:lt},NoRoom:{},Clocks:{value:zm}}),qc=ye({Committed:{
value:gr},Joined:{},Refused:{value:$m},Handoff:{value:Vm},Pages:{value:S},Offers:{value:R(Km,256)},Homes:{homes:R(ze,3),last:S},Attempt:{value:P},Seal:{value:U(sn)},Among:{index:L,siblings:R(S,11)},Returns:{
value:R(ge(S,P),2048)},Own:{value:R(ge(P,S),1024)}}),rr=T({group:S,tenure:L,time:L,request:U(S),heads:R(Ur,2048),verdicts:R(qc,258)}),Fc=T({opening:au,slots:ot,closing:R(S)}),$c=T({positions:T({start:P,
end:P}),subtrees:R(S,106),last:ye({Id:{value:S},Header:{value:gr}}),changes:R(ks,4)}),Wm=T({span:Fc,skips:ot,purges:R(Fc)}),on=2048,Vo=524288,Gm=T({head:U(T({header:gr,peaks:R(S),roots:nn})),settings:Do,
membership:R(Es(Hr),Vo),seal:U(Fc),known:U(T({header:gr,peaks:R(S),closing:R(S)})),page:U(Wm),warrants:R(sn)}),Xm=ye({Roster:{value:R(Es(Hr),Vo)},Bans:{value:R(Es(P),Vo)},Invites:{value:R(Es(Po),Vo)}}),
Ym=ye({Slots:{value:ot},Skip:{value:$c}}),Zm=ye({Busy:{retry_after_ms:L},Unavailable:{},UnknownGroup:{},NotRegistered:{},HandleTaken:{},NotAllowed:{},BadRequest:{value:ke},Stopped:{},Full:{}}),Go=T({server:_,
nonce:Je}),Jm=ye({Waiting:{},Idle:{},UpstreamDown:{},Check:{value:Go},CutOff:{}}),Xo=T({salt:Je,bytes:ot}),wr=ae(rr),fu=ye({Chain:{value:Kt},Verdicts:{value:wr},Snapshot:{statement:wr,streams:R(Gm,on)},
Listing:{statement:wr,header:gr,roots:nn,through:S,rows:Xm},Tail:{statement:wr,steps:R(Ym,16384),warrants:R(sn)},Renew:{},Done:{},Problem:{value:Zm},Status:{value:Jm},Offers:{},Attested:{value:ae(Go)},
Parcel:{value:Xo},Vouch:rn,Branches:rn,Vault:{value:Pc},Lag:{value:U(L)}}),Qm=T({header:gr,peaks:R(S),start:P,before:R(S),ids:R(S,4096),closing:R(S)}),Dr=ye({Fork:{group:S,records:R(pt),first:wr,second:wr},
BeyondSeal:{group:S,records:R(pt),statement:wr,seal:Ct},Branches:{group:S,records:R(pt),first:pt,second:pt},OtherPast:{group:S,records:R(pt),first:wr,second:wr,past:Qm}});var Yo=T({user:_,home:_,group:S,known:L,tenure:L,last:U(S),hints:R(ze),certificate:U(Bt)}),zc=T({user:_,home:_,handle:ke,certificate:U(Bt)}),Jo=T({group:S,tenure:L,record:U(S),nonce:Je,entries:R(Ct),home:U(
ze),sealed:U(T({from:_,parcel:Xo}))}),e0=ye({From:{start:P,count:L},Before:{end:P,count:L},MessagesFrom:{start:P,end:P,count:L},MessagesBefore:{start:P,end:P,count:L}}),Kc=T({stream:S,known:U(P),window:e0}),
t0=kt("Full","Messages","Heads"),r0=kt("Roster","Bans","Invites"),n0=ye({Open:{joins:R(Ct),wants:R(Kc),tail:U(t0),home:U(ze)},Read:{value:Kc},List:{stream:S,map:r0,from:S,rows:L},HandOff:{order:ae(Hn),
target:ze,attempt:U(P)},Heads:{},Offers:{after:S},Homes:{},Seal:{stream:S,tenure:L},Own:{stream:S,from:P},Members:{want:Kc,users:R(_)}}),Qo=T({group:S,tenure:L,record:U(S),user:_,via:U(_),nonce:Je,expires:L,
operation:n0,certificate:U(Bt)}),s0=ye({Submit:{value:Jo},Ask:{ask:ae(Qo),secret:Je}}),Zo=T({server:_,group:S,chain:Kt}),o0=T({heads:R(Ur),homes:R(ze),statements:R(ae(rr))}),Vc=T({server:_,group:S,records:R(
pt),attempt:P,terms:U(o0)}),Wc=T({server:_,group:S,tenure:L,parcel:U(Xo)}),lu=T({certificate:Bt,signature:je}),uu=ye({Chain:{group:S,known:L,last:U(S)},Lookup:{value:ae(Yo)},Submit:{value:Jo},Ask:{value:ae(
Qo)},Register:{value:ae(zc)},Found:{value:ae(Cn)},Witness:{group:S,chain:Kt,statement:U(ae(rr))},ViaHome:{lookup:ae(Yo),request:s0,time_left_ms:L,chain:U(Kt)},Attest:{value:Je},Reached:{value:ae(Go)},
Endorse:{value:ae(Zo)},Mandate:{value:ae(Vc)},Deliver:{value:ae(Wc)},Tell:rn,Vouch:rn,Declare:rn,Reopen:{chain:Kt,order:ae(Ss),cosignature:U(lu)},Amend:{value:ae(Nr)},Certify:{group:S,tenure:L,user:_,
certificate:Bt},Deposit:{value:ae(qo)},Recall:{value:ae($o)},Unregister:{value:ae(Ko)},Appoint:{amendment:ae(Nr),hint:ze},Lag:{word:ae(Zo),cosignature:U(lu)}});var ei=1,ti=16,hu=T({witness:_,time:L,root:S}),i0=T({witness:_,time:L,record:S,path:R(S,14),signature:je}),du=T({witnesses:R(_,ti),held:U(ge(L,P))}),pu=T({vouches:R(i0,ti),chain:U(Kt)});var Un=globalThis.process?.getBuiltinModule?.("node:crypto");var Os=new xs;function ee(r,e){return t=>(Os.clear(),Os.number(1,r),e.write(Os,t),Un?.hash?.("sha256",Os.finish())??Ke(Lo(Os.finish())))}var Ms=ge(S,S),E={entry:ee(1,Bo(T({group:S,stream:S}),Dc)),signedEntry:ee(
2,ge(S,je)),salt:ee(3,Je),author:ee(4,Ms),commit:ee(5,gr),treeNode:ee(6,Ms),treeRoot:ee(7,Ms),mapPath:ee(8,_),mapLeaf:r=>ee(9,ge(_,r)),mapBranch:ee(10,Ms),settings:ee(11,Do),state:ee(12,nn),circle:ee(
13,S),admission:ee(14,T({group:S,stream:S,user:_})),record:ee(15,pt),charter:ee(16,Cn),founding:ee(17,ge(ae(Cn),_)),order:ee(18,Hn),succession:ee(19,Fo),release:ee(20,ae(Fo)),ownerChange:ee(21,Nn),card:ee(
22,jo),statement:a0,flatStatement:ee(23,rr),ask:ee(24,Qo),submit:ee(25,Jo),parcelKey:ee(31,T({use:ke,shared:S,receiver:_,salt:Je})),lookup:ee(26,Yo),registration:ee(27,zc),link:ee(28,ot),witness:ee(30,
ae(Nn)),nonce:ee(32,Je),pages:ee(33,R(U(T({start:P,count:P,withheld:R(ge(P,P)),skipped:R(ge(P,P))})))),endorsement:ee(35,Zo),mandate:ee(36,Vc),delivery:ee(37,Wc),head:ee(80,Ur),heads:ee(81,T({group:S,
tenure:L,time:L,request:U(S),root:S,verdicts:R(qc)})),text:ee(82,ge(Je,ke)),appointment:ee(90,ge(_,_)),certificate:ee(91,T({user:_,number:L,key:_})),recoverySeed:ee(92,Je),signingSeed:ee(93,ge(Je,L)),
sealingKey:ee(94,S),deposit:ee(95,qo),recall:ee(96,$o),unregistration:ee(97,Ko),vouch:ee(50,hu),vouchLeaf:ee(51,S),vouchNode:ee(52,Ms),lossOrder:ee(60,Ss),loss:ee(61,Hc),amendment:ee(62,Nr),consent:ee(
63,ae(Nr)),entrustment:ee(65,Hn),amendmentWitness:ee(64,ge(ae(Nr),U(je)))};function Gc(r){let e=[r.map(E.head)];for(let t=e[0]??[];t.length>1;e.push(t))t=t.flatMap((n,s,o)=>s%2?[]:[E.treeNode([n,o[s+1]??
He])]);return e}function a0(r){let{heads:e,verdicts:t}=r,[n,s]=[e[0],t.at(-1)];if(e.length>1)return E.heads({...r,root:Gc(e).at(-1)?.[0]??He});if(!n||s?.kind!=="Among")return E.flatStatement(r);let o=(i,a,c)=>E.
treeNode(s.index>>>c&1?[a,i]:[i,a]);return E.heads({...r,root:s.siblings.reduce(o,E.head(n)),verdicts:t.slice(0,-1)})}function ri(r){return r instanceof Uint8Array||ArrayBuffer.isView(r)&&r.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in r&&r.BYTES_PER_ELEMENT===1}var ni=r=>r?`"${r}" `:"";function Xc(r,e=""){if(typeof r!=
"boolean")throw new TypeError(ni(e)+"expected boolean, got type="+typeof r);return r}function si(r,e=""){if(typeof r!="number")throw new TypeError(ni(e)+"expected number, got "+typeof r);if(!Number.isSafeInteger(
r)||r<0)throw new RangeError(ni(e)+"expected integer >= 0, got "+r);return r}function ht(r,e,t=""){if(ri(r)&&(e===void 0||r.length===e))return r;e!==void 0&&si(e,"length");let n=ri(r),s=e!==void 0?` o\
f length ${e}`:"",o=n?`length=${r.length}`:`type=${typeof r}`,i=ni(t)+"expected Uint8Array"+s+", got "+o;throw n?new RangeError(i):new TypeError(i)}function Ts(r){return new Uint32Array(r.buffer,r.byteOffset,Math.floor(r.byteLength/4))}function Rs(...r){for(let e=0;e<r.length;e++)r[e].fill(0)}var nr=new Uint8Array(new Uint32Array([287454020]).buffer)[0]===68;function it(r){return r<<24&4278190080|r<<8&16711680|r>>>8&65280|r>>>24&255}function c0(r){for(let e=0;e<r.length;e++)r[e]=it(r[e]);return r}var _s=nr?r=>r:c0;function Fr(r,e){return!r.byteLength||!e.byteLength?!1:r.buffer===e.buffer&&r.byteOffset<e.byteOffset+e.byteLength&&e.byteOffset<r.byteOffset+r.byteLength}function oi(r,e){if(r=ht(r),e=ht(e),r.length!==e.length)return!1;let t=0;for(let n=0;n<r.length;n++)t|=r[n]^e[n];return t===0}function Ls(r,e,t=0){for(let n=t;n<r.length;n++)if(ri(r[n]))throw new TypeError(e?"AAD expected as a single argument":"AAD not supported")}function f0(r){if(!r)return!0;let e=new Error("cannot encrypt\
() twice with same key + nonce");throw Object.defineProperty(e,"code",{value:"ERR_CIPHER_ENCRYPT_TWICE"}),e}var ii=(r,e)=>{function t(n,...s){if(ht(n,void 0,"key"),r.nonceLength!==void 0){let u=s[0];ht(
u,r.varSizeNonce?void 0:r.nonceLength,"nonce"),s[0]=Jc(u)}let o=r.tagLength,i=r.nonceLength!==void 0?1:0;r.withAAD||Ls(s,!1,i),r.withAAD&&s[i]!==void 0&&ht(s[i],void 0,"AAD");let a=e(n,...s),c=(u,h)=>{
if(h!==void 0){if(u!==2)throw new TypeError("cipher output not supported");ht(h,void 0,"output")}},f=!1;return{encrypt(u,h){return f=f0(f),ht(u,void 0,"data"),c(a.encrypt.length,h),a.encrypt(u,h)},decrypt(u,h){
if(ht(u,void 0,"data"),o&&u.length<o)throw new Error('"ciphertext" expected length >= tagLength='+o);return c(a.decrypt.length,h),a.decrypt(u,h)}}}return Object.assign(t,r),t};function Yc(r,e,t=!0){if(si(
r,"expectedLength"),Xc(t,"onlyAligned"),e===void 0)return new Uint8Array(r);if(ht(e,r,"output"),t&&!Zc(e))throw new Error("invalid output, must be aligned");return e}function Zc(r){return r.byteOffset%4===0}function Jc(r){ht(r);let e=new Uint8Array(r.length);return e.set(r),e}var ai=16,l0=512,u0=(()=>{let r=new Int32Array(256);for(let e=0;e<256;e++){let t=0;for(let n=0;n<8;n++)e&1<<n&&(t^=3774873600>>>7-n);r[e]=t}return r})(),fe=new Int32Array(1024),le=new Int32Array(1024),
ue=new Int32Array(1024),he=new Int32Array(1024),de=new Int32Array(4),Tt=new Uint8Array(ai),jr=(r,e)=>r[e]<<24|r[e+1]<<16|r[e+2]<<8|r[e+3],qr=(r,e)=>r[e+3]<<24|r[e+2]<<16|r[e+1]<<8|r[e];function h0(r,e,t,n,s,o,i,a,c,f){let l=1<<o;for(let u=0;u<s;u++){let h=u*l;r[h]=0,e[h]=0,t[h]=0,n[h]=0;for(let d=l>>>1;d>=1;d>>>=1){let m=h+d;r[m]=i,e[m]=a,t[m]=c,n[m]=f;let g=-(f&1);f=f>>>1|c<<31,c=c>>>
1|a<<31,a=a>>>1|i<<31,i=i>>>1^3774873600&g}for(let d=2;d<l;d<<=1){let m=h+d,g=r[m],p=e[m],b=t[m],y=n[m];for(let x=1;x<d;x++){let k=h+x,M=m+x;r[M]=g^r[k],e[M]=p^e[k],t[M]=b^t[k],n[M]=y^n[k]}}}}function Is(r,e,t,n,s,o,i,a,c){
let f=0,l=0,u=0,h=0;for(let d=3;d>=0;d--){let m=d===3?c:d===2?a:d===1?i:o;if(s){if(d<3){let x=h;h=u,u=l,l=f^x<<31^x<<30^x<<25,f=x^x>>>1^x>>>2^x>>>7}let g=m>>>24,p=(m>>>16&255)+256,b=(m>>>8&255)+512,y=(m&
255)+768;f^=r[g]^r[p]^r[b]^r[y],l^=e[g]^e[p]^e[b]^e[y],u^=t[g]^t[p]^t[b]^t[y],h^=n[g]^n[p]^n[b]^n[y]}else for(let g=0;g<4;g++){let p=u0[h&255];h=h>>>8|u<<24,u=u>>>8|l<<24,l=l>>>8|f<<24,f=f>>>8^p;let b=m>>>
4&15,y=(m&15)+16;f^=r[b]^r[y],l^=e[b]^e[y],u^=t[b]^t[y],h^=n[b]^n[y],m>>>=8}}de[0]=f,de[1]=l,de[2]=u,de[3]=h}function mu(r,e,t){let n=de[0],s=de[1],o=de[2],i=de[3];if(t)for(let a=0;a<e;a+=16){let c=i>>>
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
i}function gu(r,e,t,n,s){de[0]=0,de[1]=0,de[2]=0,de[3]=0;let o=s>l0;return h0(fe,le,ue,he,o?4:2,o?8:4,r,e,t,n),o?1024:32}function Qc(r,e,t){let n=e.length,s=n-n%ai;if(s>0)if(r===1024)mu(e,s,t);else for(let o=0;o<s;o+=ai)t?Is(fe,le,ue,he,!1,de[0]^qr(e,o+12),de[1]^qr(e,o+8),de[2]^qr(e,o+4),de[3]^qr(e,o)):Is(fe,le,ue,he,!1,
de[0]^jr(e,o),de[1]^jr(e,o+4),de[2]^jr(e,o+8),de[3]^jr(e,o+12));if(s<n){Tt.fill(0),Tt.set(e.subarray(s));try{r===1024?mu(Tt,ai,t):t?Is(fe,le,ue,he,!1,de[0]^qr(Tt,12),de[1]^qr(Tt,8),de[2]^qr(Tt,4),de[3]^
qr(Tt,0)):Is(fe,le,ue,he,!1,de[0]^jr(Tt,0),de[1]^jr(Tt,4),de[2]^jr(Tt,8),de[3]^jr(Tt,12))}finally{Tt.fill(0)}}}function ef(r,e,t,n,s){Is(fe,le,ue,he,r===1024,de[0]^e,de[1]^t,de[2]^n,de[3]^s)}function wu(){
return de}function yu(r){de.fill(0),Tt.fill(0),fe.fill(0,0,r),le.fill(0,0,r),ue.fill(0,0,r),he.fill(0,0,r)}var tf=16;var m0=283;function Au(r){if(![16,24,32].includes(r.length))throw new Error('"aes key" expected Uint8Array of length 16/24/32, got length='+r.length)}function rf(r){return r<<1^m0&-(r>>7)}function xu(r,e){
let t=0;for(;e>0;e>>=1)t^=r&-(e&1),r=rf(r);return t}var pe=(()=>{let r=new Uint8Array(256);for(let t=0,n=1;t<256;t++,n^=rf(n))r[t]=n;let e=new Uint8Array(256);e[0]=99;for(let t=0;t<255;t++){let n=r[255-t];n|=n<<8,e[r[t]]=(n^n>>4^n>>5^n>>6^n>>7^99)&255}
return Rs(r),e})();var g0=r=>r<<24|r>>>8,w0=r=>r<<8|r>>>24,fi=r=>{let e=new Int32Array(256);for(let t=0;t<256;t++){let n=pe[t],s=xu(n,3)<<24|n<<16|n<<8|xu(n,2);for(let o=0;o<r;o++)s=w0(s);e[t]=s}return e},F=fi(0),q=fi(1),
$=fi(2),j=fi(3);var y0=(()=>{let r=new Uint8Array(16);for(let e=0,t=1;e<16;e++,t=rf(t))r[e]=t;return r})(),I=new Int32Array(60),re=new Int32Array(4),Bs=new Int32Array(1024),Pn=new Uint8Array(tf),Dn=new Uint8Array(tf),
yr=(r,e)=>r[e]|r[e+1]<<8|r[e+2]<<16|r[e+3]<<24,wt=(r,e,t)=>{r[e]=t,r[e+1]=t>>>8,r[e+2]=t>>>16,r[e+3]=t>>>24},bu=r=>pe[r&255]|pe[r>>>8&255]<<8|pe[r>>>16&255]<<16|pe[r>>>24]<<24;function vu(r,e){ht(r,void 0,
"aes key"),Au(r);let t=r.length,n=t>>>2,s=t+28;for(let o=0,i=0;o<n;o++,i+=4)e[o]=yr(r,i);for(let o=n;o<s;o++){let i=e[o-1];o%n===0?i=bu(g0(i))^y0[o/n-1]:n>6&&(o&7)===4&&(i=bu(i)),e[o]=e[o-n]^i}return s}function Fn(r,e,t,n,s){let o=s-4;r^=I[0],e^=I[1],t^=I[2],n^=I[3];let i=0,a=0,c=0,f=0;for(let l=4;l<o-4;l+=8)i=F[r&255]^q[e>>>8&255]^$[t>>>16&255]^j[n>>>24]^I[l],a=F[e&255]^q[t>>>8&255]^$[n>>>16&255]^j[r>>>
24]^I[l+1],c=F[t&255]^q[n>>>8&255]^$[r>>>16&255]^j[e>>>24]^I[l+2],f=F[n&255]^q[r>>>8&255]^$[e>>>16&255]^j[t>>>24]^I[l+3],r=F[i&255]^q[a>>>8&255]^$[c>>>16&255]^j[f>>>24]^I[l+4],e=F[a&255]^q[c>>>8&255]^
$[f>>>16&255]^j[i>>>24]^I[l+5],t=F[c&255]^q[f>>>8&255]^$[i>>>16&255]^j[a>>>24]^I[l+6],n=F[f&255]^q[i>>>8&255]^$[a>>>16&255]^j[c>>>24]^I[l+7];i=F[r&255]^q[e>>>8&255]^$[t>>>16&255]^j[n>>>24]^I[o-4],a=F[e&
255]^q[t>>>8&255]^$[n>>>16&255]^j[r>>>24]^I[o-3],c=F[t&255]^q[n>>>8&255]^$[r>>>16&255]^j[e>>>24]^I[o-2],f=F[n&255]^q[r>>>8&255]^$[e>>>16&255]^j[t>>>24]^I[o-1],re[0]=(pe[i&255]|pe[a>>>8&255]<<8|pe[c>>>
16&255]<<16|pe[f>>>24]<<24)^I[o],re[1]=(pe[a&255]|pe[c>>>8&255]<<8|pe[f>>>16&255]<<16|pe[i>>>24]<<24)^I[o+1],re[2]=(pe[c&255]|pe[f>>>8&255]<<8|pe[i>>>16&255]<<16|pe[a>>>24]<<24)^I[o+2],re[3]=(pe[f&255]|
pe[i>>>8&255]<<8|pe[a>>>16&255]<<16|pe[c>>>24]<<24)^I[o+3]}function x0(r,e,t,n,s,o,i,a,c,f,l,u,h){let d=I[h],m=I[h+1],g=I[h+2],p=I[h+3],b=I[h+4],y=I[h+5],x=I[h+6],k=I[h+7],M=I[h+8],v=I[h+9],D=I[h+10],N=I[h+11],X=I[h+12],z=I[h+13],V=I[h+14],Y=I[h+15],Z=I[h+16],
K=I[h+17],W=I[h+18],O=I[h+19],B=I[h+20],H=I[h+21],G=I[h+22],Q=I[h+23],oe=I[h+24],se=I[h+25],Ee=I[h+26],Be=I[h+27],Ge=I[h+28],Ce=I[h+29],$e=I[h+30],st=I[h+31],Ye=I[12],Ot=I[13],pr=I[14],Ir=I[15],en=I[16],
An=I[17],On=I[18],Mn=I[19],Tn=I[20],Rn=I[21],_n=I[22],dc=I[23],pc=I[24],ko=I[25],Eo=I[26],So=I[27];for(;l<u;l+=4,o++){let tn=r^(a?F[o^i]:j[o^i]),be=e^F[tn&255],ve=t^j[tn>>>24],Te=n^$[tn>>>16&255],Re=s^
q[tn>>>8&255],Se=0,Ae=0,Oe=0,Me=0;h>12&&(Se=F[be&255]^q[ve>>>8&255]^$[Te>>>16&255]^j[Re>>>24]^Ye,Ae=F[ve&255]^q[Te>>>8&255]^$[Re>>>16&255]^j[be>>>24]^Ot,Oe=F[Te&255]^q[Re>>>8&255]^$[be>>>16&255]^j[ve>>>
24]^pr,Me=F[Re&255]^q[be>>>8&255]^$[ve>>>16&255]^j[Te>>>24]^Ir,be=F[Se&255]^q[Ae>>>8&255]^$[Oe>>>16&255]^j[Me>>>24]^en,ve=F[Ae&255]^q[Oe>>>8&255]^$[Me>>>16&255]^j[Se>>>24]^An,Te=F[Oe&255]^q[Me>>>8&255]^
$[Se>>>16&255]^j[Ae>>>24]^On,Re=F[Me&255]^q[Se>>>8&255]^$[Ae>>>16&255]^j[Oe>>>24]^Mn,h>20&&(Se=F[be&255]^q[ve>>>8&255]^$[Te>>>16&255]^j[Re>>>24]^Tn,Ae=F[ve&255]^q[Te>>>8&255]^$[Re>>>16&255]^j[be>>>24]^
Rn,Oe=F[Te&255]^q[Re>>>8&255]^$[be>>>16&255]^j[ve>>>24]^_n,Me=F[Re&255]^q[be>>>8&255]^$[ve>>>16&255]^j[Te>>>24]^dc,be=F[Se&255]^q[Ae>>>8&255]^$[Oe>>>16&255]^j[Me>>>24]^pc,ve=F[Ae&255]^q[Oe>>>8&255]^$[Me>>>
16&255]^j[Se>>>24]^ko,Te=F[Oe&255]^q[Me>>>8&255]^$[Se>>>16&255]^j[Ae>>>24]^Eo,Re=F[Me&255]^q[Se>>>8&255]^$[Ae>>>16&255]^j[Oe>>>24]^So)),Se=F[be&255]^q[ve>>>8&255]^$[Te>>>16&255]^j[Re>>>24]^d,Ae=F[ve&255]^
q[Te>>>8&255]^$[Re>>>16&255]^j[be>>>24]^m,Oe=F[Te&255]^q[Re>>>8&255]^$[be>>>16&255]^j[ve>>>24]^g,Me=F[Re&255]^q[be>>>8&255]^$[ve>>>16&255]^j[Te>>>24]^p,be=F[Se&255]^q[Ae>>>8&255]^$[Oe>>>16&255]^j[Me>>>
24]^b,ve=F[Ae&255]^q[Oe>>>8&255]^$[Me>>>16&255]^j[Se>>>24]^y,Te=F[Oe&255]^q[Me>>>8&255]^$[Se>>>16&255]^j[Ae>>>24]^x,Re=F[Me&255]^q[Se>>>8&255]^$[Ae>>>16&255]^j[Oe>>>24]^k,Se=F[be&255]^q[ve>>>8&255]^$[Te>>>
16&255]^j[Re>>>24]^M,Ae=F[ve&255]^q[Te>>>8&255]^$[Re>>>16&255]^j[be>>>24]^v,Oe=F[Te&255]^q[Re>>>8&255]^$[be>>>16&255]^j[ve>>>24]^D,Me=F[Re&255]^q[be>>>8&255]^$[ve>>>16&255]^j[Te>>>24]^N,be=F[Se&255]^q[Ae>>>
8&255]^$[Oe>>>16&255]^j[Me>>>24]^X,ve=F[Ae&255]^q[Oe>>>8&255]^$[Me>>>16&255]^j[Se>>>24]^z,Te=F[Oe&255]^q[Me>>>8&255]^$[Se>>>16&255]^j[Ae>>>24]^V,Re=F[Me&255]^q[Se>>>8&255]^$[Ae>>>16&255]^j[Oe>>>24]^Y,
Se=F[be&255]^q[ve>>>8&255]^$[Te>>>16&255]^j[Re>>>24]^Z,Ae=F[ve&255]^q[Te>>>8&255]^$[Re>>>16&255]^j[be>>>24]^K,Oe=F[Te&255]^q[Re>>>8&255]^$[be>>>16&255]^j[ve>>>24]^W,Me=F[Re&255]^q[be>>>8&255]^$[ve>>>16&
255]^j[Te>>>24]^O,be=F[Se&255]^q[Ae>>>8&255]^$[Oe>>>16&255]^j[Me>>>24]^B,ve=F[Ae&255]^q[Oe>>>8&255]^$[Me>>>16&255]^j[Se>>>24]^H,Te=F[Oe&255]^q[Me>>>8&255]^$[Se>>>16&255]^j[Ae>>>24]^G,Re=F[Me&255]^q[Se>>>
8&255]^$[Ae>>>16&255]^j[Oe>>>24]^Q,Se=F[be&255]^q[ve>>>8&255]^$[Te>>>16&255]^j[Re>>>24]^oe,Ae=F[ve&255]^q[Te>>>8&255]^$[Re>>>16&255]^j[be>>>24]^se,Oe=F[Te&255]^q[Re>>>8&255]^$[be>>>16&255]^j[ve>>>24]^
Ee,Me=F[Re&255]^q[be>>>8&255]^$[ve>>>16&255]^j[Te>>>24]^Be,f[l]=c[l]^(pe[Se&255]|pe[Ae>>>8&255]<<8|pe[Oe>>>16&255]<<16|pe[Me>>>24]<<24)^Ge,f[l+1]=c[l+1]^(pe[Ae&255]|pe[Oe>>>8&255]<<8|pe[Me>>>16&255]<<
16|pe[Se>>>24]<<24)^Ce,f[l+2]=c[l+2]^(pe[Oe&255]|pe[Me>>>8&255]<<8|pe[Se>>>16&255]<<16|pe[Ae>>>24]<<24)^$e,f[l+3]=c[l+3]^(pe[Me&255]|pe[Se>>>8&255]<<8|pe[Ae>>>16&255]<<16|pe[Oe>>>24]<<24)^st}}function ku(r,e,t,n,s,o,i,a,c,f){
let l=(e?n:it(i))>>>0;if(f<=8){for(let K=0;K<f;K+=4)if(e?n=l:i=it(l),Fn(n,s,o,i,r),c[K]=a[K]^re[0],c[K+1]=a[K+1]^re[1],c[K+2]=a[K+2]^re[2],c[K+3]=a[K+3]^re[3],l=l+1>>>0,!t&&!e&&l===0){let W=it(o)+1>>>
0;if(o=it(W),W===0){let O=it(s)+1>>>0;s=it(O),O===0&&(n=it(it(n)+1>>>0))}}e?n=l:i=it(l),re[0]=n,re[1]=s,re[2]=o,re[3]=i;return}let u=I[0],h=I[1],d=I[2],m=I[3],g=I[4],p=I[5],b=I[6],y=I[7],x=I[8],k=I[9],
M=I[10],v=I[11],D=r-32,N=e?u&255:m>>>24,X,z,V,Y;if(e){let K=s^h,W=o^d,O=i^m;X=q[K>>>8&255]^$[W>>>16&255]^j[O>>>24]^g,z=F[K&255]^q[W>>>8&255]^$[O>>>16&255]^p,V=F[W&255]^q[O>>>8&255]^j[K>>>24]^b,Y=F[O&255]^
$[K>>>16&255]^j[W>>>24]^y}else{let K=n^u,W=s^h,O=o^d;X=F[K&255]^q[W>>>8&255]^$[O>>>16&255]^g,z=F[W&255]^q[O>>>8&255]^j[K>>>24]^p,V=F[O&255]^$[K>>>16&255]^j[W>>>24]^b,Y=q[K>>>8&255]^$[W>>>16&255]^j[O>>>
24]^y}let Z=0;for(;Z<f;){let K=l&255,W=256-K<<2,O=Z+W<f?Z+W:f,B,H,G;if(e){let Ce=l^u;B=z^j[Ce>>>24],H=V^$[Ce>>>16&255],G=Y^q[Ce>>>8&255]}else{let Ce=it(l)^m;B=z^$[Ce>>>16&255],H=V^q[Ce>>>8&255],G=Y^F[Ce&
255]}let Q=q[B>>>8&255]^$[H>>>16&255]^j[G>>>24]^x,oe=F[B&255]^q[H>>>8&255]^$[G>>>16&255]^k,se=F[H&255]^q[G>>>8&255]^j[B>>>24]^M,Ee=F[G&255]^$[B>>>16&255]^j[H>>>24]^v;x0(X,Q,oe,se,Ee,K,N,e,a,c,Z,O,D);let Be=O-
Z>>>2,Ge=l+Be>>>0;if(!t&&!e&&Ge<l){let Ce=it(o)+1>>>0;if(o=it(Ce),Ce===0){let Ot=it(s)+1>>>0;s=it(Ot),Ot===0&&(n=it(it(n)+1>>>0))}let $e=n^u,st=s^h,Ye=o^d;X=F[$e&255]^q[st>>>8&255]^$[Ye>>>16&255]^g,z=
F[st&255]^q[Ye>>>8&255]^j[$e>>>24]^p,V=F[Ye&255]^$[$e>>>16&255]^j[st>>>24]^b,Y=q[$e>>>8&255]^$[st>>>16&255]^j[Ye>>>24]^y}l=Ge,Z=O}e?n=l:i=it(l),re[0]=n,re[1]=s,re[2]=o,re[3]=i}var Eu=1073741824;function Su(r,e,t,n,s,o,i,a,c){
let f=a.length,l=f-f%tf;if(l>0)if(nr&&((a.byteOffset|c.byteOffset)&3)===0){let u=0;for(;u<l;){let h=l-u>Eu?Eu:l-u,d=h>>>2,m=new Int32Array(a.buffer,a.byteOffset+u,d),g=new Int32Array(c.buffer,c.byteOffset+
u,d);ku(r,e,t,n,s,o,i,m,g,d),n=re[0],s=re[1],o=re[2],i=re[3],u+=h}}else try{let u=0;for(;u<l;){let h=l-u>4096?4096:l-u,d=h>>>2;for(let m=0,g=u;m<d;m++,g+=4)Bs[m]=yr(a,g);ku(r,e,t,n,s,o,i,Bs,Bs,d),n=re[0],
s=re[1],o=re[2],i=re[3];for(let m=0,g=u;m<d;m++,g+=4)wt(c,g,Bs[m]);u+=h}}finally{Bs.fill(0)}if(l<f){Fn(n,s,o,i,r);try{wt(Pn,0,re[0]),wt(Pn,4,re[1]),wt(Pn,8,re[2]),wt(Pn,12,re[3]);for(let u=l,h=0;u<f;u++,
h++)c[u]=a[u]^Pn[h]}finally{Pn.fill(0)}}re[0]=n,re[1]=s,re[2]=o,re[3]=i}function b0(r,e,t,n){let s=e*8,o=t*8,i=Math.floor(s/4294967296)|0,a=s|0,c=Math.floor(o/4294967296)|0,f=o|0;n?ef(r,c,f,i,a):ef(r,i,a,c,f)}var ci=(r,e,t)=>n=>{if(!Number.isSafeInteger(n)||e>n||n>t){let s="["+e+".."+t+"]";throw new Error(""+r+": expected value in range "+s+", got "+n)}},Ou=ii({blockSize:16,nonceLength:12,tagLength:16,withAAD:!0,
varSizeNonce:!0},function(e,t,n,...s){Ls(s,!0);let o=16,i=ci("AAD",0,2**36),a=ci("plaintext",0,2**36),c=ci("nonce",12,12),f=ci("ciphertext",16,2**36+16);ht(e,void 0,"aes key"),Au(e),c(t.length),n!==void 0&&
i(n.length);let l=yr(t,0),u=yr(t,4),h=yr(t,8);function d(){let g=vu(e,I),p=new Uint8Array(e.length);try{Fn(0,l,u,h,g);let b=re[0],y=re[1];Fn(1,l,u,h,g);let x=re[0],k=re[1],M=-(b&1),v=b>>>1|y<<31,D=y>>>
1|x<<31,N=x>>>1|k<<31,X=k>>>1^3774873600&M;for(let z=0,V=2;z<p.length;z+=8,V++)Fn(V,l,u,h,g),wt(p,z,re[0]),wt(p,z+4,re[1]);return vu(p,I),{tw:g,h0:X,h1:N,h2:D,h3:v}}finally{p.fill(0)}}function m(g,p,b,y,x,k){
let M=n?n.length:0,v=gu(p,b,y,x,k.length+M);try{n&&M&&Qc(v,n,!0),k.length&&Qc(v,k,!0),b0(v,M,k.length,!0);let D=wu();Fn(D[3]^l,D[2]^u,D[1]^h,D[0]&2147483647,g)}finally{yu(v)}}return{encrypt(g){a(g.length);
let p=g.length;try{let{tw:b,h0:y,h1:x,h2:k,h3:M}=d(),v=new Uint8Array(p+o);m(b,y,x,k,M,g);let D=re[0],N=re[1],X=re[2],z=re[3];return wt(v,p,D),wt(v,p+4,N),wt(v,p+8,X),wt(v,p+12,z),Su(b,!0,!0,D,N,X,z|2147483648,
g,v.subarray(0,p)),v}finally{I.fill(0),re.fill(0)}},decrypt(g){f(g.length);let p=g.subarray(0,-o),b=g.subarray(-o);try{let{tw:y,h0:x,h1:k,h2:M,h3:v}=d(),D=new Uint8Array(p.length);if(Su(y,!0,!0,yr(b,0),
yr(b,4),yr(b,8),yr(b,12)|2147483648,p,D),m(y,x,k,M,v,D),wt(Dn,0,re[0]),wt(Dn,4,re[1]),wt(Dn,8,re[2]),wt(Dn,12,re[3]),!oi(b,Dn))throw Rs(D),new Error("invalid polyval tag");return D}finally{I.fill(0),re.
fill(0),Dn.fill(0)}}}});function ui(r,e,t=()=>{}){if(!Array.isArray(r))throw new TypeError(`"${e}" expected array, got type=${typeof r}`);for(let n=0;n<r.length;n++)t(r[n],`${e}[${n}]`);return r}var Qe=(r,e,t)=>Lt(r,e,t),jn=mr;function $r(r,e="object"){if(r===null||typeof r!="object"||Array.isArray(r)||ArrayBuffer.isView(r)||Object.prototype.toString.call(r)!=="[object Object]")throw new TypeError(e==="object"?"expected val\
id options object":`"${e}" expected object, got type=${typeof r}`);return r}var Mu=(r,e)=>Object.prototype.hasOwnProperty.call(r,e);function Le(r,e){let t=r;if(Mu(t,e))return r[e];if(e in t){for(let n=Object.
getPrototypeOf(t);n!==null;n=Object.getPrototypeOf(n))if(Mu(n,e)){if(n===Object.prototype)return;throw new TypeError(`param "${String(e)}" is invalid: expected own property`)}}}function an(r,e){if(typeof r!=
"function")throw new TypeError(`"${e}" is invalid: expected function, got ${typeof r}`);return r}var Ru=Ke,nf=(...r)=>Mt(...r),_u=r=>Pe(r),Cs=Ao,Hs=r=>Ln(r),li=BigInt(0),Tu=BigInt(1),v0=r=>r?`"${r}" `:
"";function Ht(r,e=""){if(typeof r!="boolean")throw new TypeError(v0(e)+"expected boolean, got type="+typeof r);return r}function k0(r){if(typeof r=="bigint"){if(!Kr(r))throw new RangeError("positive \
bigint expected, got "+r)}else jn(r);return r}function Ns(r,e=""){if(typeof r!="number"){let t=e&&`"${e}" `;throw new TypeError(t+"expected number, got type="+typeof r)}if(!Number.isSafeInteger(r)){let t=e&&
`"${e}" `;throw new RangeError(t+"expected safe integer, got "+r)}}function Lu(r){if(typeof r!="string")throw new TypeError("hex string expected, got "+typeof r);return r===""?li:BigInt("0x"+r)}function hi(r){return Lu(Ke(r))}function xr(r){return Lu(Ke(zt(Lt(r)).reverse()))}
function sf(r,e){if(mr(e),e===0)throw new Error("zero output length is invalid");r=k0(r);let t=e*2,n=r.toString(16);if(n.length>t)throw new RangeError("number is too large");return Pe(n.padStart(t,"0"))}
function di(r,e){return sf(r,e).reverse()}function zt(r){return Uint8Array.from(Qe(r))}function Kr(r){return typeof r=="bigint"&&li<=r}function of(r,e,t){return Kr(r)&&Kr(e)&&Kr(t)&&e<=r&&r<t}function cn(r,e,t,n){if(!of(e,t,n))throw new RangeError("expected valid "+r+": "+t+" <= n < "+n+
", got "+e)}function af(r){if(r<li)throw new Error("expected non-negative bigint, got "+r);return r===li?0:r.toString(2).length}var Iu=r=>(jn(r,"n"),(Tu<<BigInt(r))-Tu);function Nt(r,e={},t={},n="object"){$r(r,n),$r(e,"fields"),$r(t,"optFields");function s(i,a,c){let f=n==="object"?`param "${String(i)}"`:`"${n}.${String(i)}"`,l;if(!c&&a==="function")l=r[i];else try{l=
Le(r,i)}catch{throw new TypeError(`${f} is invalid: expected own property`)}if(c&&l===void 0)return;let u=typeof l;if(u!==a||l===null)throw new TypeError(`${f} is invalid: expected ${a}, got ${u}`)}let o=(i,a)=>Object.
entries(i).forEach(([c,f])=>s(c,f,a));o(e,!1),o(t,!0)}var ct=BigInt(0),qe=BigInt(1),fn=BigInt(2),Hu=BigInt(3),cf=BigInt(4),Nu=BigInt(5),E0=BigInt(7),Uu=BigInt(8),S0=BigInt(9),A0=BigInt(15),Pu=BigInt(16),O0=BigInt("0x10000000000000000");function Ne(r,e){if(e<=
ct)throw new Error("mod: expected positive modulus, got "+e);let t=r%e;return t>=ct?t:e+t}function M0(r,e,t){if(t<=qe)throw new Error("pow: expected modulus > 1, got "+t);if(typeof e!="bigint")throw new TypeError(
"invalid exponent: expected bigint, got "+typeof e);if(e<ct)throw new Error("invalid exponent, negatives unsupported");if(e===ct)return qe;if(e===qe)return r;let n=r%t;if(n<ct&&(n+=t),e<O0){let a=qe;for(;e>
ct;)e&qe&&(a=a*n%t),n=n*n%t,e>>=qe;return a}let s=[];for(;e>ct;)s.push(Number(e&A0)),e>>=cf;let o=new Array(16);o[0]=qe,o[1]=n;for(let a=2;a<16;a++)o[a]=o[a-1]*n%t;let i=o[s[s.length-1]];for(let a=s.length-
2;a>=0;a--){i=i*i%t,i=i*i%t,i=i*i%t,i=i*i%t;let c=s[a];c!==0&&(i=i*o[c]%t)}return i}function Ut(r,e,t){if(t<=qe)throw new Error("pow2: expected modulus > 1, got "+t);if(e<ct)throw new Error("pow2: exp\
ected non-negative exponent, got "+e);let n=r;for(;e-- >ct;)n*=n,n%=t;return n}function Bu(r,e){if(r===ct)throw new Error("invert: expected non-zero number");if(e<=qe)throw new Error("invert: expected\
 modulus > 1, got "+e);let t=Ne(r,e),n=e,s=ct,o=qe;for(;t!==ct;){let a=n/t,c=n-t*a,f=s-o*a;n=t,t=c,s=o,o=f}if(n!==qe)throw new Error("invert: does not exist");return Ne(s,e)}function ff(r,e,t){let n=r;if(!n.eql(n.sqr(e),t))throw new Error("Cannot find square root")}function lf(r,e){if((r&qe)===ct)throw new Error(e+": expected odd modulus, got "+r)}function Du(r,e){let t=r,
n=(t.ORDER+qe)/cf,s=t.pow(e,n);return ff(t,s,e),s}function T0(r,e){let t=r,n=(t.ORDER-Nu)/Uu,s=t.mul(e,fn),o=t.pow(s,n),i=t.mul(e,o),a=t.mul(t.mul(i,fn),o),c=t.mul(i,t.sub(a,t.ONE));return ff(t,c,e),c}
function R0(r){let e=gi(r),t=Fu(r),n=t(e,e.neg(e.ONE)),s=t(e,n),o=t(e,e.neg(n)),i=(r+E0)/Pu;return((a,c)=>{let f=a,l=f.pow(c,i),u=f.mul(l,n),h=f.mul(l,s),d=f.mul(l,o),m=f.eql(f.sqr(u),c),g=f.eql(f.sqr(
h),c);l=f.cmov(l,u,m),u=f.cmov(d,h,g);let p=f.eql(f.sqr(u),c),b=f.cmov(l,u,p);return ff(f,b,c),b})}function Fu(r){if(r<Hu)throw new Error("sqrt is not defined for small field");lf(r,"tonelliShanks");let e=r-
qe,t=0;for(;e%fn===ct;)e/=fn,t++;let n=fn,s=gi(r);for(;Us(s,n)===1;)if(n++>1e3)throw new Error("Cannot find square root: probably non-prime P");if(t===1)return Du;let o=s.pow(n,e),i=(e+qe)/fn;return function(c,f){
let l=c;if(l.is0(f))return f;if(Us(l,f)!==1)throw new Error("Cannot find square root");let u=t,h=l.mul(l.ONE,o),d=l.pow(f,e),m=l.pow(f,i);for(;!l.eql(d,l.ONE);){if(l.is0(d))throw new Error("Cannot fin\
d square root: probably non-prime P");let g=1,p=l.sqr(d);for(;!l.eql(p,l.ONE);)if(g++,p=l.sqr(p),g===u)throw new Error("Cannot find square root");let b=qe<<BigInt(u-g-1),y=l.pow(h,b);u=g,h=l.sqr(y),d=
l.mul(d,h),m=l.mul(m,y)}return m}}function _0(r){return lf(r,"Fp.sqrt"),r%cf===Hu?Du:r%Uu===Nu?T0:r%Pu===S0?R0(r):Fu(r)}var ju=(r,e)=>(Ne(r,e)&qe)===qe,L0=["create","isValid","is0","neg","inv","sqrt",
"sqr","eql","add","sub","mul","pow","div","addN","subN","mulN","sqrN"];function qn(r){if($r(r,"field"),typeof r.ORDER!="bigint")throw new TypeError('param "ORDER" is invalid: expected bigint, got '+typeof r.
ORDER);Ns(r.BYTES,"BYTES"),Ns(r.BITS,"BITS");for(let e of L0)an(r[e],"field."+e);if(r.BYTES<1||r.BITS<1)throw new Error("invalid field: expected BYTES/BITS > 0");if(r.ORDER<=qe)throw new Error("invali\
d field: expected ORDER > 1, got "+r.ORDER);return r}function mi(r,e,t=!1){qn(r),ui(e,"nums"),Ht(t,"passZero");let n=r,s=new Array(e.length).fill(t?n.ZERO:void 0),o=e.reduce((a,c,f)=>n.is0(c)?a:(s[f]=a,n.mul(a,c)),n.ONE),i=n.inv(o);return e.reduceRight(
(a,c,f)=>n.is0(c)?a:(s[f]=n.mul(a,s[f]),n.mul(a,c)),i),s}function Us(r,e){qn(r);let t=r;lf(t.ORDER,"FpLegendre");let n=(t.ORDER-qe)/fn,s=t.pow(e,n),o=t.eql(s,t.ONE),i=t.eql(s,t.ZERO),a=t.eql(s,t.neg(t.ONE));if(!o&&!i&&!a)throw new Error("invalid Legendre sy\
mbol result");return o?1:i?0:-1}function I0(r,e){if(e!==void 0&&jn(e),r<=ct)throw new Error("invalid n length: expected positive n, got "+r);if(e!==void 0&&e<1)throw new Error("invalid n length: expected positive bit length, got "+e);
let t=af(r);if(e!==void 0&&e<t)throw new Error(`invalid n length: expected nBitLength (${e}) >= bitLen(n) (${t})`);let n=e!==void 0?e:t,s=Math.ceil(n/8);return{nBitLength:n,nByteLength:s}}var Cu=new WeakMap,
pi=class{ORDER;BITS;BYTES;isLE;ZERO=ct;ONE=qe;_lengths;_mod;constructor(e,t={}){if(e<=qe)throw new Error("invalid field: expected ORDER > 1, got "+e);let n;this.isLE=!1,Nt(t,{},{BITS:"number",sqrt:"fu\
nction",isLE:"boolean",allowedLengths:"object",modFromBytes:"boolean"});let s=Le(t,"BITS"),o=Le(t,"sqrt"),i=Le(t,"isLE"),a=Le(t,"allowedLengths"),c=Le(t,"modFromBytes");typeof s=="number"&&(n=s),typeof o==
"function"&&Object.defineProperty(this,"sqrt",{value:o,enumerable:!0}),typeof i=="boolean"&&(this.isLE=i),a&&(this._lengths=Object.freeze(a.slice())),typeof c=="boolean"&&(this._mod=c);let{nBitLength:f,
nByteLength:l}=I0(e,n);if(l>2048)throw new Error("invalid field: expected ORDER of <= 2048 bytes");this.ORDER=e,this.BITS=f,this.BYTES=l,Object.freeze(this)}create(e){return Ne(e,this.ORDER)}isValid(e){
if(typeof e!="bigint")throw new TypeError("invalid field element: expected bigint, got "+typeof e);return ct<=e&&e<this.ORDER}is0(e){return e===ct}isValidNot0(e){return!this.is0(e)&&this.isValid(e)}isOdd(e){
return(e&qe)===qe}neg(e){return Ne(-e,this.ORDER)}eql(e,t){return e===t}sqr(e){return Ne(e*e,this.ORDER)}add(e,t){return Ne(e+t,this.ORDER)}sub(e,t){return Ne(e-t,this.ORDER)}mul(e,t){return Ne(e*t,this.
ORDER)}pow(e,t){return M0(e,t,this.ORDER)}div(e,t){return Ne(e*Bu(t,this.ORDER),this.ORDER)}sqrN(e){return e*e}addN(e,t){return e+t}subN(e,t){return e-t}mulN(e,t){return e*t}inv(e){return Bu(e,this.ORDER)}sqrt(e){
let t=Cu.get(this);return t||Cu.set(this,t=_0(this.ORDER)),t(this,e)}toBytes(e){return this.isLE?di(e,this.BYTES):sf(e,this.BYTES)}fromBytes(e,t=!1){Qe(e),Ht(t,"skipValidation");let{_lengths:n,BYTES:s,
isLE:o,ORDER:i,_mod:a}=this;if(n){if(e.length<1||!n.includes(e.length)||e.length>s)throw new Error("Field.fromBytes: expected "+n+" bytes, got "+e.length);let f=new Uint8Array(s);f.set(e,o?0:f.length-
e.length),e=f}if(e.length!==s)throw new Error("Field.fromBytes: expected "+s+" bytes, got "+e.length);let c=o?xr(e):hi(e);if(a&&(c=Ne(c,i)),!t&&!this.isValid(c))throw new Error("invalid field element:\
 outside of range 0..ORDER");return c}invertBatch(e){return mi(this,e,!0)}cmov(e,t,n){return Ht(n,"condition"),n?t:e}};function gi(r,e={}){return Object.freeze(pi.prototype),new pi(r,e)}var df=BigInt(0),Ps=BigInt(1),B0=BigInt(4),uf=16,qu=128,C0=5,$u=2**31;function Ds(r){let e=r;if(typeof e!="function")throw new TypeError('"Point" expected constructor, got type='+typeof r);an(e.fromAffine,
"Point.fromAffine"),an(e.fromBytes,"Point.fromBytes"),an(e.fromHex,"Point.fromHex"),$r(e.BASE,"Point.BASE"),$r(e.ZERO,"Point.ZERO"),qn(e.Fp),qn(e.Fn)}function zu(r,e){Ds(r),Vu(e,r);let t=mi(r.Fp,e.map(
n=>n.Z));return e.map((n,s)=>r.fromAffine(n.toAffine(t[s])))}function H0(r,e,t=1){if(jn(r,"windowSize"),r<t||r>e)throw new RangeError("invalid window size, expected ["+t+".."+e+"], got W="+r)}function N0(r,e){
let t=r*(4*e+128);if(t>$u)throw new RangeError("invalid window size: table would need ~"+Math.ceil(t/2**20)+" MiB, max "+$u/2**20+" MiB")}function U0(r,e){if(r!==void 0){an(r,"randomBytes");try{let t=r(
e);if(!Cs(t)||t.length!==e)return}catch{return}return r}}function Vu(r,e){ui(r,"points"),r.forEach((t,n)=>{if(!(t instanceof e))throw new Error("invalid point at index "+n)})}function P0(r,e,t){if(!Array.
isArray(r))throw new Error("array of scalars expected");r.forEach((n,s)=>{if(!(t===void 0?e.isValid(n):Kr(n)&&n<t))throw new Error("invalid scalar at index "+s)})}var Wu=new WeakMap;function hf(r){return Wu.
get(r)||1}function D0(r,e){let t=r.double(),n=[r];for(let s=1;s<e;s++)n.push(n[s-1].add(t));return n}function F0(r,e){let t=2**e,n=t/2,s=BigInt(t-1),o=[];for(;r>df;){let i=0;r&Ps&&(i=Number(r&s),i>=n&&
(i-=t),r-=BigInt(i)),o.push(i),r>>=Ps}return o}function j0(r,e,t){let n=2**e,s=n/2,o=BigInt(n-1),i=BigInt(e),a=[];for(let c=0;c<t;c++){let f=Number(r&o);r>>=i,f>s&&(f-=n,r+=Ps),a.push(f)}if(r!==df)throw new Error(
"invalid wnaf");return a}function q0(r,e,t){let n=0;for(let o of t)n=Math.max(n,o.length);let s=r;for(let o=n-1;o>=0;o--){o!==n-1&&(s=s.double());for(let i=0;i<t.length;i++){let a=t[i][o];if(a){let c=e[i][Math.
abs(a)-1>>1];s=s.add(a<0?c.negate():c)}}}return s}var wi=class{Point;BASE;ZERO;randomBytes;wnafPrecomputes=new WeakMap;baseCanBeBlinded;bits;constructor(e,t){Ds(e),this.randomBytes=U0(t,uf),this.Point=
e,this.BASE=e.BASE,this.ZERO=e.ZERO,this.bits=e.Fn.BITS}buildWnafTable(e,t,n){let s=Math.ceil(n/t)+1,o=2**(t-1),i=[],a=e;for(let c=0;c<s;c++){let f=a;for(let l=0;l<o;l++)i.push(f),f=f.add(a);a=i[i.length-
1].double()}return{W:t,bits:n,windows:s,comp:i}}wnafCachedCT(e,t){let{W:n,windows:s,comp:o}=e,i=2**(n-1),a=j0(t,n,s),c=this.ZERO,f=this.BASE;for(let l=0;l<s;l++){let u=a[l],h=l*i,d=Math.abs(u)-1,m=o[h];
for(let p=1;p<i;p++)m=p===d?o[h+p]:m;let g=m.negate();u===0?f=f.add(o[h]):c=c.add(u<0?g:m)}return{p:c,f}}getWnafPrecomputes(e,t,n,s){let o=this.wnafPrecomputes.get(t),i=o?.find(a=>a.W===e&&a.bits===n);
return i||(i=this.buildWnafTable(t,e,n),typeof s=="function"&&(i={...i,comp:s(i.comp)}),o||(o=[],this.wnafPrecomputes.set(t,o)),o.push(i)),i}assertPoint(e){if(!(e instanceof this.Point))throw new TypeError(
'"point" expected Point instance, got type='+typeof e)}validateMulInput(e,t){if(this.assertPoint(e),!of(t,Ps,this.Point.Fn.ORDER))throw new Error("invalid scalar")}runCT(e,t,n,s){let o=hf(e);return o===
1?this.fixedWindowCT(e,t,n):this.wnafCachedCT(this.getWnafPrecomputes(o,e,n,s),t)}mulCT(e,t,n){return this.validateMulInput(e,t),this.runCT(e,t,this.bits,n)}mulCTBlinded(e,t,n){if(this.validateMulInput(
e,t),this.randomBytes===void 0)throw new Error("randomBytes is required for scalar blinding");let s=this.Point.Fn.BITS+qu,o=this.randomBytes(uf);if(!Cs(o)||o.length!==uf)throw new Error("randomBytes r\
eturned invalid byte array");o[0]=o[0]&63|128;let i=t+hi(o)*this.Point.Fn.ORDER;return this.runCT(e,i,s,n)}fixedWindowCT(e,t,n){let s=C0,o=1<<s,i=Iu(s),a=new Array(o);a[0]=this.ZERO;for(let l=1;l<o;l++)
a[l]=a[l-1].add(e);let c=Math.ceil(n/s),f=this.ZERO;for(let l=c-1;l>=0;l--){if(l!==c-1)for(let d=0;d<s;d++)f=f.double();let u=Number(t>>BigInt(l*s)&i),h=a[0];for(let d=1;d<o;d++)h=d===u?a[d]:h;f=f.add(
h)}return{p:f,f}}shouldBlind(e,t){return this.randomBytes===void 0?!1:t===Ps?!0:e!==this.BASE?!1:(this.baseCanBeBlinded===void 0&&(this.baseCanBeBlinded=this.mulUnsafe(this.BASE,this.Point.Fn.ORDER).is0()),
this.baseCanBeBlinded)}mulSecret(e,t,n,s){return this.shouldBlind(e,n)?this.mulCTBlinded(e,t,s):this.mulCT(e,t,s)}mulUnsafe(e,t,n){if(this.assertPoint(e),!Kr(t))throw new Error("invalid scalar");let s=hf(
e);if(s===1||t>=this.Point.Fn.ORDER)return $0(this.Point,[e],[t],!0);let o=this.getWnafPrecomputes(s,e,this.bits,n);return this.wnafCachedCT(o,t).p}setWindowSize(e,t){this.assertPoint(e),H0(t,this.bits);
let n=Math.ceil((this.bits+qu)/t)+1;N0(n*2**(t-1),this.Point.Fp.BYTES),Wu.set(e,t),this.wnafPrecomputes.delete(e)}hasWindowSize(e){return hf(e)!==1}};function $0(r,e,t,n=!1){if(Ds(r),Vu(e,r),Ht(n,"all\
owOversized"),P0(t,r.Fn,n?r.Fn.ORDER**B0:void 0),e.length!==t.length)throw new Error("arrays of points and scalars must have equal length");let s=e.map(i=>D0(i,4)),o=t.map(i=>F0(i,4));return q0(r.ZERO,
s,o)}function Ku(r,e,t){if(e){if(e.ORDER!==r)throw new Error("Field.ORDER must match order: Fp == p, Fn == n");return qn(e),e}else return gi(r,{isLE:t})}function Gu(r,e,t={},n){if(r!=="weierstrass"&&r!=="e\
dwards")throw new Error('expected curve type "weierstrass" or "edwards"');if(n===void 0&&(n=r==="edwards"),!e||typeof e!="object")throw new Error(`expected valid ${r} CURVE object`);Nt(t);let s=r==="w\
eierstrass"?"b":"d",o={};for(let c of["p","n","h","Gx","Gy","a",s]){let f=Le(e,c);f!==void 0&&(o[c]=f)}for(let c of["p","n","h"]){let f=o[c];if(!(Kr(f)&&f!==df))throw new Error(`CURVE.${c} must be pos\
itive bigint`)}let i=Ku(o.p,Le(t,"Fp"),n),a=Ku(o.n,Le(t,"Fn"),n);for(let c of["Gx","Gy","a",s])if(!i.isValid(o[c]))throw new Error(`CURVE.${c} must be valid field element of CURVE.Fp`);return e=Object.
freeze({...e,...o}),{CURVE:e,Fp:i,Fn:a}}function yi(r,e){return function(n){let s=r(n);return{secretKey:s,publicKey:e(s)}}}var xi=BigInt(0),Fs=BigInt(1),bi=BigInt(2),K0=BigInt(4),Xu=BigInt(8);function z0(r,e,t,n){let s=r.sqr(t),o=r.sqr(n),i=r.add(r.mul(e.a,s),o),a=r.add(r.ONE,r.mul(e.d,r.mul(s,o)));return r.eql(i,a)}function Yu(r,e={}){
Nt(e,{},{FpFnLE:"boolean"},"extraOpts");let t=e,n=Gu("edwards",r,t,Le(t,"FpFnLE")),{Fp:s,Fn:o}=n,i=n.CURVE,{h:a}=i;if(Us(s,i.a)!==1)throw new Error("edwards: CURVE.a must be a square in Fp for complet\
e addition formulas");if(Us(s,i.d)!==-1)throw new Error("edwards: CURVE.d must be a non-square in Fp for complete addition formulas");Nt(t,{},{uvRatio:"function",randomBytes:"function"});let c=Le(t,"r\
andomBytes")??Hs,f=Le(t,"uvRatio"),l=bi<<BigInt(s.BYTES*8)-Fs;if(!s.isLE)throw new RangeError("edwards: Fp must be little-endian");if(s.ORDER>=l>>Fs)throw new RangeError("edwards: Fp needs a spare top\
 bit for the sign of x, use wider Fp");function u(x){if(!s.isOdd)throw new Error("Field does not have .isOdd()");return s.isOdd(x)}let h=f===void 0?(x,k)=>{try{return{isValid:!0,value:s.sqrt(s.div(x,k))}}catch{
return{isValid:!1,value:xi}}}:f;if(!z0(s,i,i.Gx,i.Gy))throw new Error("bad curve params: generator point");let d=s.eql(i.a,s.neg(s.ONE))?x=>s.neg(x):s.eql(i.a,s.ONE)?x=>x:x=>s.mul(i.a,x);function m(x,k,M=!1){
let v=M?Fs:xi;return cn("coordinate "+x,k,v,s.ORDER),k}function g(x){if(!(x instanceof p))throw new Error("EdwardsPoint expected")}class p{static BASE=new p(i.Gx,i.Gy,s.ONE,s.mul(i.Gx,i.Gy));static ZERO=new p(
s.ZERO,s.ONE,s.ONE,s.ZERO);static Fp=s;static Fn=o;X;Y;Z;T;constructor(k,M,v,D){this.X=m("x",k),this.Y=m("y",M),this.Z=m("z",v,!0),this.T=m("t",D),Object.freeze(this)}static CURVE(){return i}static fromAffine(k){
if(k instanceof p)throw new Error("extended point not allowed");let{x:M,y:v}=k||{};return m("x",M),m("y",v),new p(M,v,s.ONE,s.mul(M,v))}static fromBytes(k,M=!1){let v=s.BYTES,{a:D,d:N}=i;k=zt(Qe(k,v,"\
point")),Ht(M,"zip215");let X=zt(k),z=k[v-1];X[v-1]=z&-129;let V=xr(X),Y=M?l:s.ORDER;cn("point.y",V,xi,Y);let Z=s.sqr(V),K=s.sub(Z,s.ONE),W=s.sub(s.mulN(N,Z),D),{isValid:O,value:B}=h(K,W);if(!O)throw new RangeError(
"bad point: invalid y coordinate");let H=u(B),G=(z&128)!==0;if(!M&&s.is0(B)&&G)throw new RangeError("bad point: x=0 and x_0=1");return G!==H&&(B=s.neg(B)),p.fromAffine({x:B,y:M?s.create(V):V})}static fromHex(k,M=!1){
return p.fromBytes(_u(k),M)}get x(){return this.toAffine().x}get y(){return this.toAffine().y}precompute(k=6,M=!0){return Ht(M,"isLazy"),y.setWindowSize(this,k),M||this.multiply(bi),this}assertValidity(){
let k=this,{a:M,d:v}=i;if(k.is0())throw new RangeError("bad point: ZERO");let{X:D,Y:N,Z:X,T:z}=k,V=s.sqr(D),Y=s.sqr(N),Z=s.sqr(X),K=s.sqr(Z),W=s.mul(V,M),O=s.mul(s.add(W,Y),Z),B=s.add(K,s.mul(v,s.mul(
V,Y)));if(!s.eql(O,B))throw new RangeError("bad point: equation left != right (1)");let H=s.mul(D,N),G=s.mul(X,z);if(!s.eql(H,G))throw new RangeError("bad point: equation left != right (2)")}equals(k){
g(k);let{X:M,Y:v,Z:D}=this,{X:N,Y:X,Z:z}=k,V=s.mul(M,z),Y=s.mul(N,D),Z=s.mul(v,z),K=s.mul(X,D);return s.eql(V,Y)&&s.eql(Z,K)}is0(){return this.equals(p.ZERO)}negate(){return new p(s.neg(this.X),this.Y,
this.Z,s.neg(this.T))}double(){let{X:k,Y:M,Z:v}=this,D=s.sqr(k),N=s.sqr(M),X=s.mul(s.sqr(v),bi),z=d(D),V=s.addN(k,M),Y=s.sub(s.subN(s.sqr(V),D),N),Z=s.addN(z,N),K=s.subN(Z,X),W=s.subN(z,N),O=s.mul(Y,K),
B=s.mul(Z,W),H=s.mul(Y,W),G=s.mul(K,Z);return new p(O,B,G,H)}add(k){g(k);let{d:M}=i,{X:v,Y:D,Z:N,T:X}=this,{X:z,Y:V,Z:Y,T:Z}=k,K=s.mul(v,z),W=s.mul(D,V),O=s.mul(s.mulN(X,M),Z),B=s.mul(N,Y),H=s.sub(s.subN(
s.mulN(s.addN(v,D),s.addN(z,V)),K),W),G=s.subN(B,O),Q=s.addN(B,O),oe=s.sub(W,d(K)),se=s.mul(H,G),Ee=s.mul(Q,oe),Be=s.mul(H,oe),Ge=s.mul(G,Q);return new p(se,Ee,Ge,Be)}subtract(k){return g(k),this.add(
k.negate())}multiply(k){if(!o.isValidNot0(k))throw new RangeError("invalid scalar: expected 1 <= sc < curve.n");let{p:M,f:v}=y.mulSecret(this,k,a,b);return b([M,v])[0]}multiplyUnsafe(k){if(!o.isValid(
k))throw new RangeError("invalid scalar: expected 0 <= sc < curve.n");return k===xi?p.ZERO:this.is0()||k===Fs?this:y.mulUnsafe(this,k,b)}isSmallOrder(){return this.clearCofactor().is0()}isTorsionFree(){
return y.mulUnsafe(this,i.n).is0()}toAffine(k){let M=this,v=k;if(v!=null&&typeof v!="bigint")throw new TypeError('"invertedZ" expected bigint, got type='+typeof v);let{X:D,Y:N,Z:X}=M,z=M.is0();v==null&&
(v=z?s.create(Xu):s.inv(X));let V=s.mul(D,v),Y=s.mul(N,v),Z=s.mul(X,v);if(z)return{x:s.ZERO,y:s.ONE};if(!s.eql(Z,s.ONE))throw new Error("invZ was invalid");return{x:V,y:Y}}clearCofactor(){return a===Fs?
this:a===bi?this.double():a===K0?this.double().double():a===Xu?this.double().double().double():this.multiplyUnsafe(a)}toBytes(){let{x:k,y:M}=this.toAffine(),v=s.toBytes(M);return v[v.length-1]|=u(k)?128:
0,v}toHex(){return Ru(this.toBytes())}toString(){return`<Point ${this.is0()?"ZERO":this.toHex()}>`}}let b=x=>zu(p,x),y=new wi(p,c);return y.bits>=6&&p.BASE.precompute(6),Object.freeze(p.prototype),Object.
freeze(p),p}function Zu(r,e,t={}){if(Ds(r),typeof e!="function")throw new Error('"hash" function param is required');let n=e,s=t;Nt(s,{},{adjustScalarBytes:"function",randomBytes:"function",domain:"function",prehash:"\
function",zip215:"boolean",mapToCurve:"function",toMontgomery:"function",toMontgomerySecret:"function"});let o=Le(s,"prehash"),{BASE:i,Fp:a,Fn:c}=r;if(!c.isLE)throw new RangeError("eddsa: Fn must be l\
ittle-endian");let f=n.outputLen,l=2*a.BYTES;if(f!==void 0&&(Ns(f,"hash.outputLen"),f!==l))throw new Error(`hash.outputLen must be ${l}, got ${f}`);let u=Le(s,"randomBytes")??Hs,h=Le(s,"toMontgomery"),
d=Le(s,"toMontgomerySecret"),m=Le(s,"adjustScalarBytes"),g=m===void 0?O=>O:m,p=Le(s,"domain"),b=p===void 0?(O,B,H)=>{if(Ht(H,"phflag"),B.length||H)throw new Error("Contexts/pre-hash are not supported");
return O}:p;function y(O){return c.create(xr(O))}function x(O){let B=V.secretKey;Qe(O,V.secretKey,"secretKey");let H=Qe(n(O),2*B,"hashedSecretKey"),G=g(H.slice(0,B)),Q=H.slice(B,2*B),oe=y(G);return{head:G,
prefix:Q,scalar:oe}}function k(O){let{head:B,prefix:H,scalar:G}=x(O),Q=i.multiply(G),oe=Q.toBytes();return{head:B,prefix:H,scalar:G,point:Q,pointBytes:oe}}function M(O){return k(O).pointBytes}function v(O=Uint8Array.
of(),...B){let H=nf(...B);return y(n(b(H,Qe(O,void 0,"context"),!!o)))}function D(O,B,H={}){Nt(H,{},{},"options"),O=zt(Qe(O,void 0,"message"));let G=Le(H,"context");G!==void 0&&(G=zt(Qe(G,void 0,"cont\
ext"))),o&&(O=o(O));let{prefix:Q,scalar:oe,pointBytes:se}=k(B),Ee=v(G,Q,O),Be=i.multiply(Ee).toBytes(),Ge=v(G,Be,se,O),Ce=c.create(Ee+Ge*oe);if(!c.isValid(Ce))throw new Error("sign failed: invalid s");
let $e=nf(Be,c.toBytes(Ce));return Qe($e,V.signature,"result")}let N={zip215:Le(s,"zip215")};function X(O,B,H,G=N){Nt(G);let Q=Le(G,"context"),oe=Le(G,"zip215"),se=oe===void 0?!!N.zip215:oe,Ee=V.signature;
O=zt(Qe(O,Ee,"signature")),B=Qe(B,void 0,"message"),H=zt(Qe(H,V.publicKey,"publicKey")),se!==void 0&&Ht(se,"zip215"),b(Uint8Array.of(),Q===void 0?Uint8Array.of():Qe(Q,void 0,"context"),!!o),o&&(B=o(B));
let Be=Ee/2,Ge=O.subarray(0,Be),Ce=xr(O.subarray(Be,Ee)),$e,st,Ye;try{$e=r.fromBytes(H,se),st=r.fromBytes(Ge,se),Ye=i.multiplyUnsafe(Ce)}catch{return!1}if(!se&&$e.isSmallOrder())return!1;let Ot=v(Q,Ge,
H,B);return st.add($e.multiplyUnsafe(Ot)).subtract(Ye).clearCofactor().is0()}let z=a.BYTES,V={secretKey:z,publicKey:z,signature:2*z,seed:z};function Y(O){return O=O===void 0?u(V.seed):O,Qe(O,V.seed,"s\
eed")}function Z(O){return Cs(O)&&O.length===V.secretKey}function K(O,B){B!==void 0&&Ht(B,"zip215");try{return!!r.fromBytes(O,B===void 0?N.zip215:B)}catch{return!1}}let W={getExtendedPublicKey:k,randomSecretKey:Y,
isValidSecretKey:Z,isValidPublicKey:K,toMontgomery(O){if(h===void 0)throw new Error("Montgomery conversion is not supported for this curve");return h(r.fromBytes(O))},toMontgomerySecret(O){if(d===void 0)
throw new Error("Montgomery conversion is not supported for this curve");return d(O)}};return Object.freeze(V),Object.freeze(W),Object.freeze({keygen:yi(Y,M),getPublicKey:M,sign:D,verify:X,utils:W,Point:r,
lengths:V})}var ln=BigInt(0),Pt=BigInt(1),vi=BigInt(2);function Ju(r,e){return r+e-(e>>Pt<<Pt)}function V0(r){let e=BigInt(6)*r;return(t,n,s)=>{let o=n+s,a=((e+s-n)*t+n)%r;return{x_2:a,x_3:o-a}}}function W0(r){Nt(r,{P:"bigint",type:"string",adjustScalarBytes:"function",powPminus2:"function"},{randomBytes:"function",scalarMultBase:"function"});let e=r;return Object.freeze({...e,P:e.P,type:e.type,
adjustScalarBytes:e.adjustScalarBytes,powPminus2:e.powPminus2,randomBytes:Le(e,"randomBytes"),scalarMultBase:Le(e,"scalarMultBase")})}function Qu(r){let e=W0(r),{P:t,type:n,adjustScalarBytes:s,powPminus2:o,
randomBytes:i}=e,a=e.scalarMultBase,c=n==="x25519";if(!c&&n!=="x448")throw new Error("invalid type");let f=i===void 0?Hs:i,l=c?255:448,u=V0(t),h=c?32:56,d=BigInt(c?9:5),m=BigInt(c?121665:39081),g=c?vi**
BigInt(254):vi**BigInt(447),p=c?BigInt(8)*(vi**BigInt(251)-Pt):BigInt(4)*(vi**BigInt(445)-Pt),b=g+p+Pt,y=O=>Ne(O,t),x=k(d);function k(O){return di(y(O),h)}function M(O){let B=zt(Qe(O,h,"uCoordinate"));
return c&&(B[31]&=127),y(xr(B))}function v(O){return xr(s(zt(Qe(O,h,"scalar"))))}let D=new Set(c?[ln,Pt,t-Pt,BigInt("325606250916557431795983626356110631294008115727848805560023387167927233504"),BigInt(
"39382357235489614581723060781553021112529911719440698176882885853963445705823")]:[ln,Pt,t-Pt]);function N(O,B){let H=M(B);if(D.has(H))throw new Error("invalid private or public key received");let G=Y(
H,v(O));if(G===ln)throw new Error("invalid private or public key received");return k(G)}function X(O){if(a===void 0)return N(O,x);let B=v(O);cn("scalar",B,g,b);let H=y(a(B));if(H===ln)throw new Error(
"invalid private or public key received");return k(H)}let z=X,V=N;function Y(O,B){cn("u",O,ln,t),cn("scalar",B,g,b);let H=B,G=t+O,Q=Pt,oe=ln,se=O,Ee=Pt,Be=H^H>>Pt;for(let $e=BigInt(l-1);$e>=ln;$e--){let st=Ju(
t,Be>>$e);({x_2:Q,x_3:se}=u(st,Q,se)),{x_2:oe,x_3:Ee}=u(st,oe,Ee);let Ye=Q+oe,Ot=y(Ye*Ye),pr=Q-oe,Ir=y(pr*pr),en=Ot-Ir,An=se+Ee,On=se-Ee,Mn=y(On*Ye),Tn=y(An*pr),Rn=Mn+Tn,_n=Mn-Tn;se=y(Rn*Rn),Ee=y(G*y(
_n*_n)),Q=y(Ot*Ir),oe=y(en*(Ot+y(m*en)))}let Ge=Ju(t,H);({x_2:Q,x_3:se}=u(Ge,Q,se)),{x_2:oe,x_3:Ee}=u(Ge,oe,Ee);let Ce=o(oe);return y(Q*Ce)}let Z={secretKey:h,publicKey:h,seed:h},K=O=>(O=O===void 0?f(
h):O,Qe(O,Z.seed,"seed"),O),W={randomSecretKey:K};return Object.freeze(Z),Object.freeze(W),Object.freeze({keygen:yi(K,z),getSharedSecret:V,getPublicKey:z,scalarMult:N,scalarMultBase:X,utils:W,GuBytes:x.
slice(),lengths:Z})}var eh=BigInt(0),pf=BigInt(1),th=BigInt(2),G0=BigInt(3),X0=BigInt(5),Y0=BigInt(8),ki=BigInt("0x7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffed"),Z0={p:ki,n:BigInt("0x10000000000000000\
00000000000000014def9dea2f79cd65812631a5cf5d3ed"),h:Y0,a:BigInt("0x7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffec"),d:BigInt("0x52036cee2b6ffe738cc740797779e89800700a4d4141d8ab75eb4d\
ca135978a3"),Gx:BigInt("0x216936d3cd6e53fec0a4e231fdd6dc5c692cc7609525a7b2c9562d608f25d51a"),Gy:BigInt("0x6666666666666666666666666666666666666666666666666666666666666658")};function sh(r){let e=BigInt(
10),t=BigInt(20),n=BigInt(40),s=BigInt(80),o=ki,a=r*r%o*r%o,c=Ut(a,th,o)*a%o,f=Ut(c,pf,o)*r%o,l=Ut(f,X0,o)*f%o,u=Ut(l,e,o)*l%o,h=Ut(u,t,o)*u%o,d=Ut(h,n,o)*h%o,m=Ut(d,s,o)*d%o,g=Ut(m,s,o)*d%o,p=Ut(g,e,
o)*l%o;return{pow_p_5_8:Ut(p,th,o)*r%o,b2:a}}function mf(r){return r[0]&=248,r[31]&=127,r[31]|=64,r}var rh=BigInt("19681161376707505956807079304988542015446066515923890162744021073123829784752");function J0(r,e){
let t=ki,n=Ne(e*e*e,t),s=Ne(n*n*e,t),o=sh(r*s).pow_p_5_8,i=Ne(r*n*o,t),a=Ne(e*i*i,t),c=i,f=Ne(i*rh,t),l=a===r,u=a===Ne(-r,t),h=a===Ne(-r*rh,t);return l&&(i=c),(u||h)&&(i=f),ju(i,t)&&(i=Ne(-i,t)),{isValid:l||
u,value:i}}var js=Yu(Z0,{uvRatio:J0}),nh=js.Fp;function Q0(r){let{y:e}=r;return nh.toBytes(nh.div(pf+e,pf-e))}function eg(r){let e=js.Fp.BYTES;return Lt(r,e),mf(Rc(r.subarray(0,e))).slice(0,e)}function tg(r){return Zu(js,Rc,Object.assign({adjustScalarBytes:mf,toMontgomery:Q0,toMontgomerySecret:eg,zip215:!0},r))}var un=tg({});var oh=(()=>{let r=ki,e=t=>{let{pow_p_5_8:n,b2:s}=sh(t);return Ne(Ut(n,G0,r)*s,r)};return Qu({P:r,type:"x25519",powPminus2:e,adjustScalarBytes:mf,scalarMultBase:t=>{let n=Ne(t,js.Fn.ORDER);if(n===eh)return eh;
let s=js.BASE.multiply(n);return Ne((s.Z+s.Y)*e(Ne(s.Z-s.Y,r)),r)}})})();var ih=Object.freeze(["0100000000000000000000000000000000000000000000000000000000000000","c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a","0000000000000000000000000000000000000000000\
000000000000000000080","26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05","ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f","26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3\
c63339b13802886d53fc85","0000000000000000000000000000000000000000000000000000000000000000","c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac03fa"]);var rg=Br("guildhall\0"),ng=Pe("302e020100300506032b657004220420");function ah(r){return`${r.slice(0,62)}${Number.parseInt(r.slice(62),16)&127}`.toLowerCase()}var sg=new Set([...ih,`ed${"ff".repeat(31)}`,
`ee${"ff".repeat(31)}`].map(ah));function ch(r){return sg.has(ah(r))}function gf(r){return Mt(rg,Pe(r))}function Vt(r){return Ke(Ln(r))}var yt=class{#e;#t;public;constructor(e=Vt(32)){this.#e=Pe(e.trim());
let t=Mt(ng,Lt(this.#e,32));this.#t=Un?.createPrivateKey({key:t,format:"der",type:"pkcs8"});let n=this.#t?.export({format:"jwk"}).x;this.public=Ke(n?Buffer.from(n,"base64url"):un.getPublicKey(this.#e))}exportSeed(){
return Ke(this.#e)}sign(e){let t=gf(e);return Ke((this.#t&&Un?.sign(null,t,this.#t))??un.sign(t,this.#e))}signed(e,t){return{value:t,signature:this.sign(e(t))}}};function Et(r,e,t){if(ch(r))return!1;let[
n,s,o]=[Pe(r),gf(e),Pe(t)];try{let i=()=>({kty:"OKP",crv:"Ed25519",x:Buffer.from(n).toString("base64url")});return Un?.verify(null,s,{key:i(),format:"jwk"},o)?!0:un.verify(o,s,n,{zip215:!0})}catch{return!1}}
async function Ei(r){let e=new Map,t=async([s,o,i])=>{let{subtle:a}=globalThis.crypto;e.has(s)||e.set(s,a.importKey("raw",Pe(s),"Ed25519",!1,["verify"]));let c=await e.get(s);return!ch(s)&&a.verify("E\
d25519",c,Pe(i),gf(o))},n=await Promise.all(r.map(s=>t(s).catch(()=>!1)));return r.every((s,o)=>n[o]||Et(...s))}function xt(r,e,{value:t,signature:n}){return Et(r,e(t),n)}function fh(r){return r instanceof Uint8Array||ArrayBuffer.isView(r)&&r.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in r&&r.BYTES_PER_ELEMENT===1}var Si=r=>r?`"${r}" `:"";function $n(r,e=""){if(typeof r!="number")throw new TypeError(Si(e)+"expected number, got "+typeof r);if(!Number.isSafeInteger(r)||r<0)throw new RangeError(Si(e)+"expected integer >= 0, got "+r);return r}function lh(r,e=""){if(typeof r!="boolean")throw new TypeError(Si(e)+"expected boolean, got type="+typeof r);return r}function qs(r,e,t=""){if(fh(r)&&(e===void 0||r.length===e))return r;e!==void 0&&$n(
e,"length");let n=fh(r),s=e!==void 0?` of length ${e}`:"",o=n?`length=${r.length}`:`type=${typeof r}`,i=Si(t)+"expected Uint8Array"+s+", got "+o;throw n?new RangeError(i):new TypeError(i)}function wf(r,e=!0){if(e!==!0&&e!==!1)throw new TypeError('"checkFinished" expected boolean, got type='+typeof e);if(r.destroyed)throw new Error("hash was destroyed");if(e&&r.finished)throw new Error(
"digest() was already called")}function uh(r,e){qs(r,void 0,"output");let t=e.outputLen;if(!(r.length>=t))throw new RangeError('"output" expected length >= '+t)}function yf(r){return new DataView(r.buffer,r.byteOffset,r.byteLength)}function hh(r,e,t,n=!1){let s=Uint8Array.prototype,o=Object.getPrototypeOf,i=ArrayBuffer.isView,a=Object.prototype.hasOwnProperty,c=Object.getOwnPropertyDescriptor(o(s),Symbol.toStringTag).get;return Object.
freeze(Object.assign((l,u)=>n&&u!==void 0||!i(l)||o(l)!==s||c.call(l)!=="Uint8Array"||a.call(l,"length")||a.call(l,"buffer")||a.call(l,"byteOffset")||a.call(l,"byteLength")||l.length>e?r(l,u):t(l,l.length),
r))}function og(r,e,t){let n=e(void 0);return r.outputLen=n.outputLen,r.blockLen=n.blockLen,r.canXOF=n.canXOF,r.create=s=>e(s),t&&Object.assign(r,t),Object.freeze(r)}function dh(r,e){return og((n,s)=>{
let o=r(s);try{return o.update(n).digest()}catch(i){throw o.destroy(),i}},r,e)}var ph=r=>({oid:Uint8Array.from([6,9,96,134,72,1,101,3,4,2,r])});var ig=r=>r/2**32|0,ag=r=>r>>>0;function mh(r,e,t,n){let s=ig(t),o=ag(t);r.setUint32(e,n?o:s,n),r.setUint32(e+4,n?s:o,n)}var Ai=class{blockLen;outputLen;canXOF=!1;padOffset;isLE;buffer;view;finished=!1;length=0;pos=0;destroyed=!1;constructor(e,t,n,s){$n(e,"blockLen"),$n(t,"outputLen"),$n(n,"padOffset"),lh(s,"isLE"),this.
blockLen=e,this.outputLen=t,this.padOffset=n,this.isLE=s,this.buffer=new Uint8Array(e),this.view=yf(this.buffer)}update(e){wf(this),qs(e);let{view:t,buffer:n,blockLen:s}=this,o=e.length,i=!1;for(let a=0;a<
o;){let c=Math.min(s-this.pos,o-a);if(c===s){if(o-a<2*s&&e.byteLength-a>=s){n.set(o===s?e:e.subarray(a,a+s)),this.process(t,0),n.fill(0),a+=s,i=!0;continue}let f=yf(e);for(;s<=o-a;a+=s)this.process(f,
a);i=!0;continue}n.set(a===0&&c===o?e:e.subarray(a,a+c),this.pos),this.pos+=c,a+=c,this.pos===s&&(this.process(t,0),this.pos=0,i=!0)}return this.length+=e.length,i&&this.roundClean(),this}digestInto(e){
wf(this),uh(e,this),this.finished=!0;let{buffer:t,view:n,blockLen:s,isLE:o}=this,{pos:i}=this;t[i++]=128,t.fill(0,i),this.padOffset>s-i&&(this.process(n,0),t.fill(0)),mh(n,s-8,this.length*8,o),this.process(
n,0),this.roundClean();let a=this.outputLen,c=a/4,f=this.get();if(a%4||c>f.length)throw new Error("invalid outputLen");for(let l=0,u=0;l<c;l++,u+=4){let h=f[l];o?(e[u]=h,e[u+1]=h>>>8,e[u+2]=h>>>16,e[u+
3]=h>>>24):(e[u]=h>>>24,e[u+1]=h>>>16,e[u+2]=h>>>8,e[u+3]=h)}}digest(){let{buffer:e,outputLen:t}=this;this.digestInto(e);let n=e.slice(0,t);return this.destroy(),n}_cloneIntoMeta(e){let{buffer:t,length:n,
finished:s,destroyed:o,pos:i}=this;return e.destroyed=o,e.finished=s,e.length=n,e.pos=i,i&&e.buffer.set(t),e}clone(){return this._cloneInto()}};function xf(r,e,t){let n=0;for(let s=2,o=0;o<r.length;s++){
let i=2;for(;s%i;)i++;if(i===s){let a=e(s)%1*4294967296|0;r[o++]=a,n=(n<<5)-n+a|0}}if(n!==t)throw new Error("invalid SHA2 constants");return r}var bf=xf(new Uint32Array(8),Math.sqrt,-1516613119);var gh=xf(new Int32Array(64),Math.cbrt,-366505483),Oi=new Int32Array(new ArrayBuffer(64)),vf=!1;function cg(r,e,t){r[e]=t>>>24,r[e+1]=t>>>16,r[e+2]=t>>>8,r[e+3]=t}var fg=new Int32Array(8);function wh(r,e){
let t=r[0],n=r[1],s=r[2],o=r[3],i=r[4],a=r[5],c=r[6],f=r[7],l=0,u=0;for(let h=0;h<64;h+=2){let d=h&15,m=e[d];if(h>=16){let b=e[d+1&15],y=e[d+14&15];m=(m+((b>>>7|b<<25)^(b>>>18|b<<14)^b>>>3)|0)+(e[d+9&
15]+((y>>>17|y<<15)^(y>>>19|y<<13)^y>>>10)|0)|0,e[d]=m}l=((f+gh[h]|0)+m|0)+(c^i&(a^c))|0,l=l+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&n^s&(t^n))|
0,f=c,c=a,a=i,i=o+l|0,o=s,s=n,n=t,t=l+u|0;let g=h+1&15,p=e[g];if(h>=16){let b=e[g+1&15],y=e[g+14&15];p=(p+((b>>>7|b<<25)^(b>>>18|b<<14)^b>>>3)|0)+(e[g+9&15]+((y>>>17|y<<15)^(y>>>19|y<<13)^y>>>10)|0)|0,
e[g]=p}l=((f+gh[h+1]|0)+p|0)+(c^i&(a^c))|0,l=l+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&n^s&(t^n))|0,f=c,c=a,a=i,i=o+l|0,o=s,s=n,n=t,t=l+u|0}r[0]=
t+r[0]|0,r[1]=n+r[1]|0,r[2]=s+r[2]|0,r[3]=o+r[3]|0,r[4]=i+r[4]|0,r[5]=a+r[5]|0,r[6]=c+r[6]|0,r[7]=f+r[7]|0}function lg(r,e,t,n,s,o){o.set(t);for(let a=0;;a+=64){let c=Math.min(64,Math.max(0,e-a)),f=0;
for(;f+4<=c;f+=4){let d=a+f;s[f>>>2]=r[d]<<24|r[d+1]<<16|r[d+2]<<8|r[d+3]}for(let d=f>>>2;d<16;d++)s[d]=0;let l=0,u=24;for(;f<c;f++,u-=8)l|=r[a+f]<<u;e>=a&&c<64&&(s[f>>>2]=l|128<<u);let h=e-a<56;if(h&&
(s[15]=e*8),wh(o,s),h)break}let i=new Uint8Array(n);for(let a=0;a<n;a+=4)cg(i,a,o[a>>>2]);return i}function ug(r,e,t,n){let s=!vf,o=s?Oi:new Int32Array(16),i=s?fg:new Int32Array(8);s&&(vf=!0);try{return lg(
r,e,t,n,o,i)}finally{for(let a=0;a<16;a++)o[a]=0;for(let a=0;a<8;a++)i[a]=0;s&&(vf=!1)}}function hg(r,e){let t=r.outputLen;return hh(r,119,(n,s)=>ug(n,s,e,t))}var kf=class extends Ai{S;constructor(e,t){
super(64,e,8,!1);let n=new Int32Array(8);n.set(t),this.S=n}get(){return this.S}_cloneInto(e){return(e||=new this.constructor).S.set(this.S),this._cloneIntoMeta(e)}process(e,t){for(let n=0;n<16;n++,t+=
4)Oi[n]=e.getInt32(t,!1);wh(this.S,Oi)}roundClean(){for(let e=0;e<16;e++)Oi[e]=0}destroy(){this.destroyed=!0,this.buffer.fill(0);for(let e=0;e<8;e++)this.S[e]=0}},Ef=class extends kf{constructor(){super(
32,bf)}};var yh=hg(dh(()=>new Ef,ph(1)),bf);var dg=r=>r[0]==="\u3042\u3044\u3053\u304F\u3057\u3093";function xh(r){for(let e=0;e<r.length;e++){let t=r.charCodeAt(e);if(t>=55296&&t<=56319){if(e+1>=r.length)return!1;let n=r.charCodeAt(++e);if(n<56320||
n>57343)return!1}else if(t>=56320&&t<=57343)return!1}return!0}function pg(r){if(typeof r!="string")throw new TypeError("invalid mnemonic type: "+typeof r);if(!xh(r))throw new TypeError("expected well-\
formed Unicode string");return r.normalize("NFKD")}function mg(r){let e=pg(r),t=e.split(" ");if(![12,15,18,21,24].includes(t.length))throw new Error("Invalid mnemonic");return{nfkd:e,words:t}}function bh(r){
if(qs(r),![16,20,24,28,32].includes(r.length))throw new RangeError("invalid entropy length")}var vh=r=>{let e=8-r.length/4;return yh(r)[0]>>e<<e};function kh(r){if(!Array.isArray(r)||r.length!==2048||typeof r[0]!="string")throw new TypeError("Wordlist: expected array of 2048 strings");r.forEach(
e=>{if(typeof e!="string")throw new TypeError("wordlist: non-string element: "+e);if(!xh(e))throw new TypeError("wordlist: expected well-formed Unicode string")})}function gg(r,e){kh(e);let t=new Uint8Array(
r.length+1);t.set(r),t[r.length]=vh(r);let n=[],s=0,o=0;for(let i of t)s=s<<8|i,o+=8,o>=11&&(o-=11,n.push(e[s>>>o&2047]),s&=(1<<o)-1);return n}function wg(r,e){kh(e);let t=r.length/3*4,n=new Uint8Array(
t+1),s=0,o=0,i=0;for(let c of r){let f=e.indexOf(c);if(f===-1)throw new Error("Unknown word: "+c);for(s=s<<11|f,o+=11;o>=8;)o-=8,n[i++]=s>>>o&255;s&=(1<<o)-1}o>0&&(n[i]=s<<8-o);let a=n.subarray(0,t);if(n[t]!==
vh(a))throw new Error("Invalid checksum");return Uint8Array.from(a)}function Sf(r,e){let{words:t}=mg(r),n=wg(t,e);return bh(n),n}function Eh(r,e){return bh(r),gg(r,e).join(dg(e)?"\u3000":" ")}function Sh(r,e){
try{Sf(r,e)}catch{return!1}return!0}var $s=Object.freeze(`abandon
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
`));var Ks=12,yg=4,xg=/\u00ad|\u200c|\u200d|\u2060/g;function Mi(r){return(r.match(/[a-zA-Z]+/g)??[]).map(e=>e.toLowerCase())}function Ah(r){return $s.find(e=>e===r||r.length>=yg&&e.startsWith(r))}function bg(r){
return r.split(/[\r\n]/).map(t=>t.slice(t.lastIndexOf(":")+1)).filter(t=>Mi(t).length>0&&Mi(t).every(Ah)).join(`
`)}var Kn=class extends Error{name="PhraseError"},sr=class r{#e;constructor(e){this.#e=Ke(e)}static random(e){return new r(Ln(16).map((t,n)=>n<15?t:t&-2|Number(e)))}static parse(e){let t=e.normalize("\
NFKD").replace(xg,""),n=Mi(t).length,s=n>Ks?bg(t):t,o=Mi(s);if(o.length!==Ks)throw new Kn(`a recovery phrase has ${Ks} words, and this has ${n}`);let i=(s.match(/[0-9]+/g)??[]).map(Number),a=o.flatMap(
(f,l)=>o[i.indexOf(l+1)]??[]),c=(i.length===Ks&&a.length===Ks?a:o).map((f,l)=>{let u=Ah(f);if(!u)throw new Kn(`word ${l+1} is not one that a recovery phrase can have; check its spelling`);return u});if(!Sh(
c.join(" "),$s))throw new Kn("a word of the recovery phrase is wrong, or two have changed places");return new r(Sf(c.join(" "),$s))}words(){return Eh(Pe(this.#e),$s)}get isAdded(){return Number.parseInt(
this.#e.slice(-1),16)%2===1}recovery(){return new yt(E.recoverySeed(this.#e))}signing(e){return new yt(E.signingSeed([this.#e,e]))}};var Oh=T({first:S,signing:S,certificate:U(Bt),escrow:U(Uc)}),vg={NeedsPhrase:"this takes your recovery key; give your recovery phrase",OtherPhrase:"that is not this user's recovery phrase; check the w\
ords, and whose they are",NeedsHome:"this phrase was added to an earlier key, which your home keeps; name your home",NoAccount:"that home has no account for this phrase; check the words and the home",
OtherRecovery:"you have a recovery key already; it cannot be changed",Outdated:"your home knows a later key of yours, or another recovery key; restore this device from your phrase",Exhausted:"the key \
has been replaced too often; make a new identity"},at=class extends Error{failure;name="KeyError";constructor(e){super(vg[e]),this.failure=e}};function Rh(r){return Ou(Pe(E.sealingKey(r.exportSeed())),
new Uint8Array(12))}function Mh(r,e,t){return{number:e,bytes:Rh(t).encrypt(ie(Nc,r))}}function Th({bytes:r},e){try{return[Ze(Nc,Rh(e).decrypt(r))]}catch{return[]}}var Wt=class r{phrase;#e;#t;first;public;certificate;constructor(e,t){
this.phrase=t,this.#e=e,this.first=new yt(e.first),this.#t=e.signing===e.first?this.first:new yt(e.signing),this.public=this.first.public,this.certificate=e.certificate}static generate(){return r.restore(
sr.random(!1),null)}static import(e){let t=e.trim(),n=t.length===64;return new r(n?{first:t,signing:t,certificate:null,escrow:null}:Ze(Oh,Pe(t)),null)}static restore(e,t){let n=e.recovery(),s=t?.notes.
flatMap(a=>Th(a,n)).find(a=>a.kind==="First"),o=e.isAdded?s&&new yt(s.value):e.signing(0);if(!o)throw new at(t?"NoAccount":"NeedsHome");let i=r.of(o,e,t?.certificate.number??0);if(t&&t.certificate.signature!==
i.certificate?.signature)throw new at("NoAccount");return i}static of(e,t,n){let[s,o,i]=[e.public,t.recovery(),n===0?e:t.signing(n)],a={recovery:o.public,appointment:e.sign(E.appointment([s,o.public])),
number:n,key:i.public,signature:o.sign(E.certificate({user:s,number:n,key:i.public}))},c=t.isAdded?Mh({kind:"First",value:e.exportSeed()},null,o):null;return new r({first:e.exportSeed(),signing:i.exportSeed(),
certificate:a,escrow:c},t)}export(){return Ke(ie(Oh,this.#e))}withRecovery(){if(this.certificate)throw new at("OtherRecovery");return r.of(this.first,sr.random(!0),0)}unlocked(e){if(e.recovery().public!==
this.certificate?.recovery)throw new at("OtherPhrase");return new r(this.#e,e)}replacement(e){if(!this.phrase)throw new at("NeedsPhrase");let t=Math.max(e,this.keys.number)+1;if(t>=2**32)throw new at(
"Exhausted");return r.of(this.first,this.phrase,t)}get keys(){let{certificate:e}=this;return{recovery:e&&E.appointment([this.public,e.recovery]).slice(0,32),number:e?.number??0}}get credential(){return this.
certificate?.number?this.certificate:null}signerOf({kind:e},t){if(this.credential)return{kind:"Certified",value:this.credential};let n=t&&(e==="Create"||e==="Join")&&this.keys.recovery;return n?{kind:"\
Appointing",value:n}:{kind:"First"}}sign(e){return this.#t.sign(e)}signed(e,t){return this.#t.signed(e,t)}vault(e){let{certificate:t,escrow:n}=this.#e;if(!t)return null;let s=e.map(o=>Mh(o,t.number,this.#t));
return{user:this.public,certificate:t,notes:n?[n,...s]:s,groups:[]}}open(e){return e.notes.flatMap(t=>{let n=t.number===0?this.first:t.number&&this.phrase?.signing(t.number);return n?Th(t,n):[]})}};var A={vaultNotes:1024,noteBytes:512,frameBytes:48<<20,deadlineS:300,bodyBytes:61440,format1BodyBytes:32768,labelBytes:64,streamNameBytes:200,valueBytes:1024,keys:128,keysBytes:8192,purgeRanges:256,purgePositions:1024,
slowS:86400,entries:256,offers:256,pageOthers:64,namedUsers:1024,pagesWeight:2<<20,slots:4096,ownSlots:1024,records:1024,overruledBytes:16384,handedRecords:32,mandateHeads:4096,mandateStatements:64,mandateHomes:4,
hints:8,addresses:8,addressBytes:255,pasteBytes:65536,firstStatusMs:150,statusPeriodMs:1e3,idleStatusPeriodMs:3e4,idleStatusRepeatMs:6e3};function et(r,e){return r.length<=e&&Br(r).length<=e}function Ti(r,e=Bn){
let t=e===Cr?A.format1BodyBytes:A.bodyBytes;switch(r.kind){case"Message":return et(r.content_type,A.labelBytes)&&r.body.length<=t;case"Create":return et(r.name,A.streamNameBytes)&&et(r.profile.name,A.
labelBytes);case"Join":return et(r.profile.name,A.labelBytes);case"SetProfile":return et(r.value.name,A.labelBytes);case"SetName":return et(r.value,A.labelBytes);case"Set":return kg(r.value);case"Purg\
e":return r.ranges.length<=A.purgeRanges;default:return!0}}function kg(r){switch(r.kind){case"Name":return et(r.value,A.streamNameBytes);case"Topic":return et(r.value,A.valueBytes);case"Rule":return r.
value.kind!=="SlowS"||r.value.value<=A.slowS;case"Key":return et(r.name,A.labelBytes)&&(r.value?.length??0)<=A.valueBytes;default:return!0}}function _h(r){let e=[...r].reduce((t,[n,s])=>t+Br(n).length+
s.length,0);return r.size<=A.keys&&e<=A.keysBytes}var Eg=r=>Object.freeze(r());function Sg(r){return r instanceof Uint8Array||ArrayBuffer.isView(r)&&r.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in r&&r.BYTES_PER_ELEMENT===1}function Ag(r){if(!Sg(
r))throw new TypeError("Uint8Array expected")}function Og(r,e){if(typeof e!="string")throw new TypeError(`${r}: string expected`);return!0}function Mg(r,e="number"){if(typeof r!="number")throw new TypeError(`${e}: expected number, got ${typeof r}`);
if(!Number.isSafeInteger(r))throw new RangeError(`${e}: expected safe integer, got ${r}`)}function Tg(...r){let e=o=>o,t=(o,i)=>a=>o(i(a)),n=r.map(o=>o.encode).reduceRight(t,e),s=r.map(o=>o.decode).reduce(t,e);return{encode:n,decode:s}}function Rg(...r){return Tg(...r)}var _g=(()=>{let r=[];for(let e=0;e<40;e++)r.push(2**e);return r})();var Lh=(()=>{try{let r=new TextDecoder;return r.decode(Uint8Array.of(65,48,43,127))==="A0+\x7F"?r:void 0}catch{return}})(),Af=8192;function Lg(r){let e=r.length;if(Lh!==void 0&&e>=12)return Lh.decode(
r);if(e<=Af)return String.fromCharCode.apply(null,r);let t="";for(let n=0;n<e;n+=Af)t+=String.fromCharCode.apply(null,r.subarray(n,n+Af));return t}function Ig(r){if(Mg(r),r<=0||r>8)throw new RangeError(
"radix2: bits should be in (0..8]");let e=_g[r]-1;return{encode:t=>{Ag(t);let n=t.length,s=new Uint8Array(Math.ceil(n*8/r)),o=0,i=0,a=0;for(let c=0;c<n;)for(c+2<n?(o=o<<24|t[c]<<16|t[c+1]<<8|t[c+2],i+=
24,c+=3):(o=(o<<8|t[c])&65535,i+=8,c++);i-=r,s[a++]=o>>i&e,!(i<r););return i>0&&(s[a]=o<<r-i&e),s},decode:t=>{let n=t.length,s=new Uint8Array(Math.floor(n*r/8)),o=0,i=0,a=0;for(let c=0;c<n;c++)for(o=(o<<
r|t[c])&65535,i+=r;i>=8;i-=8)s[a++]=o>>i-8&255;if(o=o<<8-i&255,i>=r)throw new Error("Excess padding");if(o>0)throw new Error(`Non-zero padding: ${o}`);return s}}}function Bg(r,e){let t=r.length;if(t>128)
throw new Error("alphabet: max 128 letters");let n=new Uint8Array(t),s=new Int8Array(128).fill(-1);for(let o=0;o<t;o++){let i=r.charCodeAt(o);if(r.codePointAt(o)!==i||i>127)throw new Error("alphabet: \
single-char ASCII letters only");n[o]=i,s[i]=o}if(e!==void 0)for(let o of Object.keys(e)){let i=o.charCodeAt(0),a=s[e[o].charCodeAt(0)];if(o.length!==1||i>127||a===void 0||a===-1)throw new Error(`alph\
abet: invalid alias ${o}`);s[i]=a}return{encode:o=>{let i=new Uint8Array(o.length);for(let a=0;a<o.length;a++){let c=o[a],f=n[c];if(f===void 0)throw new Error(`alphabet.encode: invalid digit ${c}`);i[a]=
f}return Lg(i)},decode:o=>{Og("decode",o);let i=o.length,a=new Uint8Array(i);for(let c=0;c<i;c++){let f=o.charCodeAt(c),l=f<128?s[f]:-1;if(l===-1)throw new Error(`Unknown letter "${o[c]}". Allowed: ${r}`);
a[c]=l}return a}}}var zn=Eg(()=>Rg(Ig(6),Bg("ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_")));var Cg=T({group:S,tenure:L,hints:R(ze),invites:R(ge(S,S))}),Ih=ge(lt,Cg),Hg=[1,2,3],Ri="guildhall:",Bh=4,Ng={Scheme:`this is not an invite: an invite starts with "${Ri}"`,Damaged:"this invite is cut s\
hort or mistyped: copy it again",Version:"this invite is for another version of Guildhall",TooLarge:"this invite is beyond the limits of one"},br=class extends Error{failure;name="LinkError";constructor(e){
super(Ng[e]),this.failure=e}};function Ch(r){return zn.encode(Mt(r,Pe(E.link(r)).subarray(0,Bh)))}function _i(r){let{last:e,web:t=null}=r,n=e?[ie(S,e),...t===null?[]:[ie(ke,t)]]:[];return Ri+Ch(Mt(ie(
Ih,[1+n.length,r]),...n))}function hn(r){if(!et(r,A.pasteBytes))throw new br("TooLarge");let e=r.split(new RegExp(Ri,"i"));if(e.length<2)throw new br("Scheme");let t=(e.at(-1)??"").replace(/[^\w-]/g,""),
s=zn.decode(t.padEnd(4*Math.ceil(t.length/4),"A")).subarray(0,Math.floor(t.length*6/8)),o=s.subarray(0,-Bh);if(o.length>0&&!Hg.includes(o[0]??0)&&Ch(o)===t)throw new br("Version");let i=Ug(s);if(!i||!(Ri+
t).startsWith(_i(i)))throw new br("Damaged");if(i.hints.length>A.hints||!i.hints.every(Gt)||i.invites.length>A.entries)throw new br("TooLarge");if(!et(i.web??"",A.addressBytes))throw new br("TooLarge");
return i}function Ug(r){try{let e=new It(r),[t,n]=Ih.read(e);return{...n,last:t===1?null:S.read(e),web:t<3?null:ke.read(e)}}catch{return null}}function Pg(r){let[,e,t]=/^([!-+\--~]+):(\d+)$/.exec(r)??
[];return!e||r.length>A.addressBytes||Number(t)>65535?null:{host:e.replace(/^\[(.*)\]$/,"$1"),port:Number(t)}}function Gt({addresses:r}){return r.length>=1&&r.length<=A.addresses&&r.every(Pg)}var zs={request:500,tail:2e3},dn=[3e4,6e4],Of=[6e4,12e4],pn=5e3,Ii=[1500,2e3],Bi=5e3;function or(r){return 2e3<<Math.min(r,3)}function Mf(r,e=pn){return Math.min(20*2**Math.max(r-1,0),e)}function Tf(r,e){
return Math.floor(r*e/65536)}var Li=class{now;random;group;decisions=[];wake=1/0;constructor(e,t,n){this.now=e,this.random=t,this.group=n}decide(e){this.decisions.push([this.group,e])}hasCome(e){return e>
this.now&&(this.wake=Math.min(this.wake,e)),e<=this.now}after([e,t]){return this.now+e+Tf(t-e,this.random)}afterBackoff(e,t){return this.after([0,Mf(e,t)])}};var Dg=6e4,Fg=4,jg=500,Ci=class{kind;limit;way;state="Due";at=0;heldAt=1/0;leaveAt=1/0;isHomeUnwell=!1;silentAt=1/0;isLost=!1;barred=new Set;hope=0;refusals=0;began;earned=0;grace=0;constructor(e,t,n,s,o){
this.kind=t,this.limit=n,this.way=s,this.began=e.now,this.turn(e,s,o)}get deadline(){return this.state==="Open"?1/0:this.began+this.limit+this.earned}get pauseMax(){return Math.min(pn,Math.floor(this.
limit/2))}turn(e,t,n=e.now){[this.way,this.state,this.at,this.hope,this.silentAt,this.isLost]=[t,"Due",n,n,1/0,!1];let s=i=>Math.floor(Math.min(Math.max(this.deadline-e.now,0),Dg)*i/100);this.grace=t===
"Home"?Math.min(s(20),Bi):0;let o=this.kind==="Gap"?0:this.grace;this.limit<1/0?this.heldAt=e.after([s(60),s(70)])-o:this.heldAt=t==="Home"?e.after(Ii):1/0,[this.leaveAt,this.isHomeUnwell]=[1/0,!1]}giveGrace(e){
let t=Math.max(this.deadline-e.now-or(0),0);this.heldAt=1/0,this.leaveAt===1/0&&(this.leaveAt=e.now+(this.isHomeUnwell?0:Math.min(t,this.grace)))}hear(e,t){let n=this.limit<1/0?Math.min(Math.floor(t/Fg),
this.limit-this.earned):0;this.leaveAt+=n,this.earned+n>=jg&&this.kind!=="Gap"&&this.heldAt>e&&this.heldAt<1/0&&([this.heldAt,this.grace]=[this.heldAt+this.grace,0]),(this.way==="Direct"||this.heldAt>
e)&&(this.heldAt+=n),[this.earned,this.silentAt]=[this.earned+n,1/0],this.isLost&&=this.way==="Home"}fallSilent(e){this.silentAt===1/0&&(this.silentAt=e.after([0,this.way==="Home"?zs.request:0]))}isDoubted(e){
return e.hasCome(this.silentAt)||e.hasCome(this.heldAt)}isStuck(e){return this.way==="Direct"&&(this.isLost||this.isDoubted(e))}};var qg=[6e5,66e4],Vs={brief:1e3,free:3,most:1e4};function Hi(r,e,t){return{until:r.after(e),cause:t}}function Rf(r,e){return e==="Home"?r?.cause==="Delay"?null:r:typeof r?.cause=="object"?{...r,cause:"\
Fault"}:r}var Ni=class{requests=new Map;isLocated=!1;detour=null;failures=0;streak={count:0,began:0};errand=null;search={source:0,rounds:0,due:0,hasHope:!1};probes={failed:0,silentDue:0,heldDue:0};vouched={
count:0,due:0};wantsCheck=!1;checkedAt=0;homeMayHelp=!1;isStuck=!1;isConnected=!1;get all(){return[...this.requests.values()]}answered(e,t,n){[t.way,t.state,t.at,t.isLost]=[n,"Open",e.now,!1],[t.heldAt,
t.silentAt,t.leaveAt,this.failures]=[1/0,1/0,1/0,0],n==="Home"&&([this.probes,this.vouched.count]=[{failed:0,silentDue:0,heldDue:0},0]),this.all.some(({isLost:s})=>s)||this.restartSearch(e)}fail(e,t,n,s){
let{way:o,state:i,at:a,pauseMax:c}=n,f=e.now;typeof s=="object"?f=e.afterBackoff(++n.refusals,c)+Math.min(s.Busy,pn):s==="Declined"||s==="Lied"?n.barred.add(o):s==="Disowned"?n.barred.add("Home").add(
"Direct"):f=e.afterBackoff(++this.failures,c),[n.state,n.at,n.silentAt]=["Due",f,1/0],typeof s=="object"||s==="Unavailable"?n.hope=f:o==="Direct"&&(n.isLost=!0),o==="Home"&&s==="Unavailable"&&(n.heldAt<
1/0&&(n.heldAt=Math.min(n.heldAt,e.after(Ii))),n.isHomeUnwell=!0);let l=s==="Behind"||s==="CutOff"||s==="Declined"?dn:null;if(s==="Lied"&&(l=qg),i==="Open"){this.requests.delete(t);let{count:u,began:h}=this.
streak,d=u>0&&e.now<a+Vs.brief;this.streak=d?{count:u+1,began:h}:{count:1,began:e.now},d&&u>=Vs.free&&e.now>h+Vs.most&&(l??=dn)}o==="Home"&&l&&(this.detour=Hi(e,l,s==="CutOff"?e:"Fault"))}relocate(e,t){
for(let n of this.all)n.state!=="Open"&&(n.barred.delete("Direct"),n.way==="Direct"?n.turn(e,"Direct"):n.isLost&&n.silentAt===1/0&&([n.state,n.at]=["Due",e.now]),n.isLost=!1);this.errand==="Search"&&(this.
probes={failed:0,silentDue:0,heldDue:0}),[this.isLocated,this.failures]=[t,0],this.restartSearch(e)}restartSearch(e){this.errand==="Search"&&this.cancel(e),this.search={source:0,rounds:0,due:0,hasHope:!1}}probeAnswered(e){
[this.probes.failed,this.probes.heldDue]=[0,e.now+Bi];for(let t of this.all)t.way==="Home"&&e.hasCome(t.heldAt)&&t.giveGrace(e)}probeFailed(e){let t=this.probes.failed+1;this.probes={failed:t,silentDue:e.
afterBackoff(t),heldDue:e.after(Of)};for(let n of this.all)n.isDoubted(e)&&(n.isLost=!0)}searched(e,t,n){let{search:s}=this;if(s.hasHope||=t==="Waiting"||t==="Silent",s.source=n?0:s.source+1,!n)return;
let o=500<<Math.min(s.rounds++,5);s.due=this.isLocated?e.after([o,2*o]):e.afterBackoff(s.rounds);for(let i of this.all)i.isLost&&=i.way==="Direct",i.kind==="Direct"&&!this.isLocated&&(i.kind="Plain")}doubts(e){
let t=this.all.filter(({way:s})=>s==="Home"),n=s=>t.filter(o=>e.hasCome(o[s])).length>0;return{isSilent:n("silentAt"),isHeld:n("heldAt")}}send(e,t,n){let s=this.all.reduce((a,{leaveAt:c})=>Math.min(a,
c),1/0);e.hasCome(s)&&(this.detour??=Hi(e,dn,"Delay"));let o=this.detour??n,i=t&&!o?"Home":"Direct";this.isStuck=!1;for(let[a,c]of this.requests){if(e.hasCome(c.deadline)?this.end(e,a,"Fail"):c.state===
"Open"&&c.way!==i&&this.end(e,a,"Reopen"),c.state==="Open"||!this.requests.has(a))continue;c.kind==="Direct"&&this.isLocated&&c.isStuck(e)&&(c.kind="Plain");let f=c.kind==="Direct"||c.barred.has("Home")?
"Direct":i;if(f!==c.way&&c.turn(e,f),c.state==="Due"){let l=c.kind==="Reopen"?zs.tail:zs.request,u=typeof o?.cause=="object"?o.cause.now+Tf(l,o.cause.random):0,h=f==="Direct"&&(!this.isLocated||c.barred.
has(f)),d=e.hasCome(u);c.hope=Math.max(c.hope,u),c.isLost||=h&&d,!h&&d&&e.hasCome(c.at)&&(c.state="Sent",this.isConnected||=f==="Direct",e.decide({type:"Send",request:a,way:f}))}c.isStuck(e)&&(this.isStuck=
!0)}}runErrands(e){let{isSilent:t,isHeld:n}=this.doubts(e),{probes:s,search:o}=this,i=!this.errand&&(t&&e.hasCome(s.silentDue)||n&&e.hasCome(s.heldDue));i&&!this.isLocated&&this.probeFailed(e);let a=this.
isStuck||this.all.some(({isLost:c})=>c);this.errand&&!(this.errand==="Search"?a:t||n)&&this.cancel(e),a||(o.source=0),!this.errand&&a&&e.hasCome(o.due)?(o.source===0&&([o.hasHope,this.wantsCheck]=[!1,
!0]),this.errand="Search",e.decide({type:"Search",source:o.source,limit:or(o.rounds)})):i&&this.isLocated&&(n&&(s.heldDue=e.after(Of)),[this.errand,this.isConnected]=["Probe",!0],e.decide({type:"Probe",
limit:or(s.failed)}))}giveUp(e,t,n){if(!(this.errand||this.search.hasHope))for(let[s,{way:o,isLost:i,state:a,barred:c,hope:f}]of this.requests)o!=="Direct"||!i||a==="Sent"||n&&!c.has("Home")||(c.has("\
Direct")||e.hasCome(f+t))&&this.end(e,s,"Fail")}hangUp(e){!this.isConnected||this.errand==="Probe"||this.all.some(({way:t})=>t==="Direct")||(this.isConnected=!1,e.decide({type:"Close",way:"Direct"}))}end(e,t,n){
this.requests.delete(t),e.decide({type:n,request:t})}cancel(e){this.errand=null,e.decide({type:"Cancel"})}};var $g=1e3,Ui=class{hasHome;outageLimit;routes=new Map;away=null;checking=null;checkDue={wanted:0,regular:0};constructor(e,t){this.hasHome=e,this.outageLimit=t}handle(e,t,n,s){let o=new Li(e,t,n),i=![
...this.routes.values()].some(c=>this.isAway(c));(s.type==="Begin"||s.type==="Moved")&&!this.routes.has(n)&&(this.routes=new Map([...this.routes.set(n,new Ni)].sort(([c],[f])=>c-f)));let a=this.routes.
get(n);return a&&this.take(o,a,s),i&&this.putOffCheck(o),o.wake=1/0,this.settle(o),o}deadlineOf(e,t){return this.routes.get(e)?.requests.get(t)?.deadline??0}isAtHome(e){return this.hasHome&&!this.away&&
!this.routes.get(e)?.detour}isAway(e){return(this.away??e.detour)!==null}begin(e,t,{request:n,kind:s,limit:o}){let i=l=>l&&s!=="Reopen"&&e.now>=l.until;i(this.away)&&[...this.routes.values()].every(l=>l.
requests.size===0)&&(this.away=null),i(t.detour)&&t.requests.size===0&&(t.detour=null);let a=t.streak.count-Vs.free,c=s==="Reopen"&&a>0?e.afterBackoff(a):e.now,f=this.hasHome&&!this.isAway(t)&&s!=="Di\
rect"?"Home":"Direct";t.requests.set(n,new Ci(e,s,o??1/0,f,c)),t.wantsCheck||=s!=="Reopen"}called(e,t,{request:n,way:s,news:o}){let i=t.requests.get(n);if(o==="Answered")i&&t.answered(e,i,s),[t.detour,
this.away]=[Rf(t.detour,s),Rf(this.away,s)];else{if(i?.way!==s||i.state==="Due")return;o==="Silent"?i.fallSilent(e):"Heard"in o?i.hear(e.now,o.Heard):(t.fail(e,n,i,o.Failed),s==="Home"&&o.Failed==="Un\
reachable"&&this.leave(e,e))}}take(e,t,n){n.type==="Begin"?this.begin(e,t,n):n.type==="Call"?this.called(e,t,n):n.type==="End"?t.requests.delete(n.request):n.type==="Moved"?t.relocate(e,n.is_located):
n.type==="Hinted"?t.restartSearch(e):n.type==="Mended"?t.detour=null:n.type==="Checked"&&this.checking===e.group?this.checked(e,t,n.outcome):n.type==="Challenged"&&t.isLocated&&e.now>=t.vouched.due?(t.
vouched.due=e.now+(1e3<<Math.min(t.vouched.count++,6)),e.decide({type:"Vouch"})):n.type==="Probed"&&t.errand==="Probe"?(t.errand=null,n.outcome!=="Answered"?t.probeFailed(e):t.doubts(e).isSilent?this.
leave(e,"Delay"):t.probeAnswered(e)):n.type==="Searched"&&t.errand==="Search"?(t.errand=null,t.searched(e,n.outcome,n.is_last)):n.type==="Forget"&&(t.requests.clear(),t.runErrands(e),this.hasHome&&t.hangUp(
e),this.routes.delete(e.group),this.checking===e.group&&(this.checking=null))}checked(e,t,n){this.checking=null,this.putOffCheck(e),t.homeMayHelp=n==="Waiting"||n==="Silent";let s=o=>o&&!t.isStuck&&e.
now<o.until?o:null;n==="Answered"?([this.away,t.detour]=[s(this.away),s(t.detour)],this.checkDue.regular=Math.min(this.checkDue.regular,(this.away??t.detour)?.until??1/0)):n==="Waiting"?this.away=t.isStuck?
null:this.away:this.away&&e.decide({type:"Close",way:"Home"})}putOffCheck(e){this.checkDue={wanted:e.now+$g,regular:e.after(dn)}}leave(e,t){this.away=Hi(e,dn,t),e.decide({type:"Close",way:"Home"})}settle(e){
for(let[t,n]of this.routes){e.group=t,n.send(e,this.hasHome,this.away),n.runErrands(e);let s=this.isAway(n);n.wantsCheck&&=s,n.giveUp(e,this.outageLimit,n.wantsCheck||this.checking===t||s&&n.homeMayHelp),
this.hasHome&&!s&&n.hangUp(e)}this.checking===null&&this.check(e)}check(e){let[t]=[...this.routes].filter(([,o])=>this.isAway(o)&&(o.wantsCheck||o.requests.size>0)).sort(([,o],[,i])=>Number(i.wantsCheck)-
Number(o.wantsCheck)||o.checkedAt-i.checkedAt);if(!t)return;let[n,s]=t;e.hasCome(s.wantsCheck?this.checkDue.wanted:this.checkDue.regular)&&([s.wantsCheck,s.checkedAt,this.checking,e.group]=[!1,e.now,n,
n],e.decide({type:"Check",limit:or(s.search.rounds)}))}};var _f=2**31-1;function ir(r,e){return Vn(new Promise(()=>{}),r,e).then(()=>{})}function Vn(r,e,t){return new Promise((n,s)=>{let o=c=>f=>{clearTimeout(a),t.removeEventListener("abort",i),c(f)},i=()=>o(
s)(t.reason),a=setTimeout(o(n),Math.min(Math.max(e,0),_f),null);t.addEventListener("abort",i),r.then(o(n),o(s)),t.aborted&&i()})}async function dt(r,e,t){t.throwIfAborted();let n=new AbortController;try{
return await Vn(Promise.race(r(n.signal)),e,t)}finally{n.abort()}}function ce(){return new AbortController().signal}function Wn(r,e){return Mf(r,e)*Math.random()}async function Pi(r,e,t){for(let n=-1/0;r()>
n;){n=r();for(let s of[n-performance.now(),e(),0])r()<=n&&await ir(s,t)}}var Di=class{home;router;groups=new Map;held=new Map;dropped=new FinalizationRegistry(e=>{this.groups.delete(e),this.tell(e,{type:"Forget"})});lastId=0;events=[];timer;constructor(e,t){this.home=e,this.
router=new Ui(e!==null,t)}add(e){return this.groups.set(++this.lastId,new WeakRef(e)),this.dropped.register(e,this.lastId),this.lastId}hold(e){return this.held.set(++this.lastId,e),this.lastId}release(e){
this.held.delete(e)}timeLeftMs(e,t){return this.router.deadlineOf(e,t)-Math.floor(performance.now())}isAtHome(e){return this.router.isAtHome(e)}tellAll(e){for(let t of this.groups.keys())this.tell(t,e)}tell(e,t){
if(!(this.events.push([e,t])>1))for(let n=this.events[0];n;this.events.shift(),n=this.events[0]){let s=Math.floor(performance.now()),{decisions:o,wake:i}=this.router.handle(s,Math.floor(Math.random()*
65536),...n);clearTimeout(this.timer),i<1/0&&(this.timer=setTimeout(()=>this.tell(0,{type:"Tick"}),Math.min(i-s,_f))),o.sort(([,a],[,c])=>+(a.type==="Close")-+(c.type==="Close"));for(let[a,c]of o)c.type===
"Close"&&c.way==="Home"?this.home?.disconnect():this.groups.get(a)?.deref()?.act(c)}}};var Nh=2n**40n-1n;function we(r){return r&Nh}function De(r,e){return(BigInt(r.loss)<<40n)+e}var Lf=r=>r-we(r),Hh=r=>r.every((e,t)=>e>(r[t-1]??-1n)),mn=class r{losses;base;static PLAIN=new r([],0n);constructor(e,t){
this.losses=e,this.base=t}fits(e){return Hh([...this.losses.map(Lf),this.base])&&Hh([0n,...this.losses.map(we),e])}runs(){let e=[...this.losses,this.base+Nh];return e.map((t,n)=>({start:Lf(t)+we(e[n-1]??
0n),end:t}))}position(e){return Lf(this.losses.find(t=>e<we(t))??this.base)+e}index(e){let t=this.runs().find(({end:n})=>e<n);return t?we(e>t.start?e:t.start):e}has(e){return this.runs().some(({start:t,
end:n})=>t<=e&&e<n)}survivors({start:e,end:t}){return this.runs().map(n=>({start:n.start>e?n.start:e,end:n.end<t?n.end:t})).filter(n=>n.start<n.end)}renumbered(e){return this.position(this.index(e))}keptBefore(e){
return this.survivors({start:0n,end:e}).at(-1)?.end??0n}parting(e){return[0n,...this.losses,...e.losses].map(we).sort((n,s)=>Number(n-s)).find(n=>this.position(n)!==e.position(n))??null}};function Bf(r){if(r.kind==="Create")return[r.name,r.profile.name];if(r.kind==="Join")return[r.profile.name];if(r.kind==="SetProfile")return[r.value.name];if(r.kind==="SetName")return[r.value];let e=r.
kind==="Set"?r.value:null;return e?.kind==="Name"||e?.kind==="Topic"?[e.value]:[]}function Kg(r,[e="",t=""]){if(r.kind==="Create")return{...r,name:e,profile:{...r.profile,name:t}};if(r.kind==="Join")return{
...r,profile:{...r.profile,name:e}};if(r.kind==="SetProfile")return{...r,value:{...r.value,name:e}};if(r.kind==="SetName")return{...r,value:e};let n=r.kind==="Set"?r.value:null;return n?.kind==="Name"||
n?.kind==="Topic"?{kind:"Set",value:{...n,value:e}}:r}function Uh(r){return Bf(r).map(e=>e?{kind:"Salt",value:Vt(16)}:null)}var Cf=r=>r?.kind==="Hash";function Ws({annex:r}){return r.covers.some(Cf)}function Ph(r){
let[{covers:e},t]=[r.annex,Ws(r)],n=r.version>=ut?Bf(r.content):[],s=(o,i)=>n[i]===""===(!o||t)&&(!o||Cf(o)===t);return n.length===e.length&&e.every(s)}function Dh(r,e){return e.kind==="Salt"?["",{kind:"\
Hash",value:E.text([e.value,r])}]:[r,e]}function Fh(r){if(!r.annex.covers.some(Boolean))return r;let[e,t]=[Bf(r.content),[...r.annex.covers]];return e.forEach((n,s)=>{t[s]&&([e[s],t[s]]=Dh(n,t[s]))}),
{...r,content:Kg(r.content,e),annex:{...r.annex,covers:t}}}function If(r,e){if(!e)return[r,null];let[t,n]=Dh(r,e.cover);return[t,{...e,cover:n}]}function Gs(r){let[e,t]=If(r.profile.name,r.naming);return{
...r,profile:{...r.profile,name:e},naming:t}}function Fi(r){let[e,t]=If(r.name,r.namings[0]),[n,s]=If(r.topic,r.namings[1]);return E.settings({...r,name:e,topic:n,namings:[t,s]})}function zr(...r){return!r.
some(e=>Cf(e?.cover))}function Hf(r,e){return r.kind==="Retract"?we(r.position)===e:r.kind==="Purge"&&r.ranges.some(({start:t,end:n})=>we(t)===e&&n===t+1n)}function vr(r,e,t){let n=t.content.kind==="Create"&&e!==r;return E.entry({...Fh(t),group:r,stream:n?He:e})}function Xs(r,e){let t=E.circle(vr(r,He,e));return e.version<ut||e.content.kind!=="Create"?t:
Pf(t,e.content.history)}function Gn(r,{stream:e,entry:t}){return E.signedEntry([vr(r,e,t),t.signature])}function ji(r){return E.author([r.author,E.salt(r.salt)])}var qi=2**32-1;function Xn({kind:r}){return[
"Join","Accept","Leave","SetProfile","SetName","SetHome"].includes(r)}function zg(r){return Xn(r)?+(r.kind!=="Join"&&r.kind!=="Accept"):null}function Ys(r){return r.kind==="Set"&&r.value.kind==="Histo\
ry"&&r.value.value==="SinceJoin"}function qh(r){return Vt(8)+Ke(ie(P,r))}function $h({version:r,content:e,salt:t}){return r>=ut&&Ys(e)?Ze(P,Pe(t.slice(16))):0n}function Kh(r,e,t,n,s,o={...As,turn:zg(n)},i=Vt(
16)){let a={version:Bn,author:r.public,salt:i,deadline:s,content:n,annex:{...o,covers:Uh(n)}};return{stream:t,entry:{...a,signature:r.sign(vr(e,t,a))}}}function $i({kind:r}){return r==="Message"||r===
"Seal"?r:r==="Retract"||r==="Purge"||r==="Expire"?"Purge":"State"}function Zs({kind:r}){return["Removal","Expire","Seal","HandoffAborted","Upgrade","Close","Home","Loss","Certify","Standby"].includes(
r)}function zh(r){return r.kind==="SetProfile"?r.value.home:r.kind==="SetHome"?r.value:r.kind==="Create"||r.kind==="Join"?r.profile.home:null}function Uf(r){return r.content.kind==="Close"?r.content.value.
user:Yn(r)}function Yn({author:r,content:e}){return e.kind==="Leave"?r:e.kind==="Kick"||e.kind==="Ban"||e.kind==="Removal"?e.user:null}function Vg({version:r,content:e,annex:t}){let{kind:n}=e;return t.
turn!==null!==(r>=ut&&Xn(e))||r<ut&&["Home","SetName","SetHome","Loss","Certify","PauseInvite","RateInvite","Standby"].includes(n)||r<ut&&n==="Set"&&e.value.kind==="Rule"?!1:!(r===Cr?["Upgrade","Offer",
"Accept","Decline","Close"]:["Add"]).includes(n)}function Wg({version:r,content:e,annex:{signer:t}}){return t.kind==="First"?!0:r<ut||Zs(e)?!1:t.kind==="Certified"?t.value.number>0:e.kind==="Create"||
e.kind==="Join"}function jh(r){return r.length>0&&r.every(({start:e,end:t},n)=>e<t&&e>=(r[n-1]?.end??0n))}function Vh(r,e,t){let{content:n,deadline:s}=e;if(!Vg(e)||!Ph(e)||!Wg(e)||!Ti(n,e.version)||s<
t.time||s>t.time+A.deadlineS)return!1;if(n.kind==="Purge"){let o=n.ranges.map(({start:i,end:a})=>({start:we(i),end:we(a)}));return jh(n.ranges)&&jh(o)}return n.kind==="Create"?t.position===0n&&(t.stream===
r||t.stream===Xs(r,e)):n.kind!=="Add"||t.stream!==r}var Nf="676833";function Pf(r,e){return`${r.slice(0,-8)}${Nf}${e==="Full"?"01":"00"}`}function Wh(r){return r.endsWith(`${Nf}00`)?"SinceJoin":r.endsWith(
`${Nf}01`)?"Full":null}var Gg=8;function Ki(r){return r.kind==="Loss"&&r.value.order===null}function Js(r){return r.kind==="Loss"&&r.value.order?.value.overrules||null}function Gh(r,e){if(w(e.kind!=="Genesis","Chain.Link"),
e.kind==="Handoff")return Xg(r,e);if(e.kind==="Loss")return Yg(r,e);if(e.kind==="Amendment")return Zg(r,e);let[{change:t,witness:n},{provisions:s,current:o}]=[e,r],{owner:i}=t.value,a=()=>xt(s.owner_key,
E.ownerChange,t)&&Et(o.key,E.witness(t),n);return{named:t.value,holds:a,owner:i,provisions:{...s,owner_key:i}}}function Xg({provisions:r,tenures:e,current:t},{succession:n,release:s}){let{order:o,key:i}=n.
value,{server:a,tenure:c}=o.value;w(c===e.length,"Chain.Link");let f=()=>xt(r.owner_key,E.order,o)&&xt(a,E.succession,n)&&Et(t.key,E.release(n),s),l=r.standby===a?null:r.standby,u={server:a,key:i,loss:t.
loss,copied:null};return{named:o.value,holds:f,begins:u,provisions:{...r,standby:l}}}function Yg({group:r,last:e,lastStrong:t,owner:n,provisions:s,tenures:o,current:i},a){let{tenure:c,server:f,key:l,number:u,
copied:h,order:d,entrustment:m}=a.value,g=Js(a),{owner_key:p}=g??s;if(w(c===o.length&&u>i.loss&&u<=i.loss+Gg,"Chain.Link"),d){let M=E.lossOrder({version:tr,group:r,after:t,server:f,overrules:null}),v=m!==
null||s.standby===f||o.some(D=>D.server===f);w(v&&E.lossOrder({...d.value,overrules:null})===M,"Chain.Link")}else w(s.has_standing_order&&!s.standby&&i.server===f,"Chain.Link");let b={version:tr,group:r,
previous:e,tenure:c,server:f},y=()=>xt(f,E.loss,a)&&(!d||xt(p,E.lossOrder,d))&&(m===null||Et(i.key,E.entrustment(b),m)),x={server:f,key:l,loss:u,copied:h},k=s.has_standing_order&&(g?.has_standing_order??
!0);return{named:a.value,holds:y,begins:x,owner:g?.owner??n,provisions:{owner_key:p,has_standing_order:k,standby:null}}}function Zg({provisions:r,current:e},{amendment:t,consent:n,witness:s}){let{change:o}=t.
value,i=o.kind==="Standby"?o.value:null;w(i===null==(n===null),"Chain.Link");let a=()=>xt(r.owner_key,E.amendment,t)&&Et(e.key,E.amendmentWitness([t,n]),s)&&(i===null||n===null||Et(i,E.consent(t),n)),
c={StandingOrder:"has_standing_order",Standby:"standby",OwnerKey:"owner_key"}[o.kind];return{named:t.value,holds:a,provisions:{...r,[c]:o.value}}}function Xh(r){return r}var Df=2,Zn=class r{group;records;owner;provisions;tenures;current;hashes;constructor(e,t,n,s,o,i,a){this.group=e,this.records=t,this.owner=n,this.provisions=s,this.tenures=o,this.current=i,this.hashes=
a}static verify(e,t){w(t.length<=A.records,"Chain.TooLong");let[n,...s]=t;w(n?.kind==="Genesis"&&E.record(n)===e,"Chain.Genesis");let{charter:o,key:i,signature:a}=n,{version:c,owner:f,server:l}=o.value,
u={owner_key:f,has_standing_order:c===Df,standby:null};w(c===tr||u.has_standing_order,"Chain.Version");let h={number:0,server:l,key:i,owner:f,record:e,loss:0,copied:null};return new r(e,[n],f,u,[h],h,
[e]).extend(s,[()=>xt(f,E.charter,o)&&Et(l,E.founding([o,i]),a)])}static merge(e,t,{skipped:n,records:s}){return w(n<=(t?.records.length??0),"Chain.Link"),t?(w(n+s.length<=A.records,"Chain.TooLong"),w(
t.fork({skipped:n,records:s})===null,"Chain.Conflict"),t.extend(s.slice(t.records.length-n),[])):r.verify(e,s)}get last(){return this.hashes.at(-1)??this.group}has(e){return this.hashes.includes(e)}continues(e){
return this.tenures.findLast(t=>t.record===e)?.loss===this.current.loss}followedBy(e){try{return r.merge(this.group,this,{skipped:this.records.length,records:e})}catch(t){if(t instanceof _e)return null;
throw t}}rival(e){let t=this.fork(e);if(!t)return null;let n=e.records.slice(t-e.skipped),[s,o]=[this.records[t],n[0]],i=this.upTo(t),a=i.followedBy(n);if(!a||!s||!o)return null;if(s.kind==="Loss"||o.
kind==="Loss")return{chain:a,signer:i.current,evidence:null};let c=ie(Dr,{kind:"Branches",group:this.group,records:i.records,first:s,second:o});return{chain:a,signer:i.current,evidence:c}}contest(e){let t=this.
hashes.findIndex((i,a)=>i!==(e.hashes[a]??i));if(t<0)return e.records.length>this.records.length?"Longer":"Known";let[n,s]=[this,e].map(i=>i.records.slice(t).every(Ki));if(!n&&e.overrules(this,t))return"\
Wins";if(!n)return s||this.overrules(e,t)?"Loses":"Undecided";let o=e.current.loss-this.current.loss;return!s||o>0||o===0&&e.last>this.last?"Wins":"Loses"}get lastStrong(){return this.hashes[this.records.
map(Ki).lastIndexOf(!1)]??this.group}overrules(e,t){let{lastStrong:n}=e;return Yh(this.records.slice(t)).some(s=>E.record(s)===n)}admitsOverruling(e){if(this.records.reduce((n,s)=>n+(Js(s)?.records.length??
0),e.records.length)>A.overruledBytes||e.shared===0)return!1;try{let n=Zh(e);if(this.fork({skipped:e.shared,records:n})!==e.shared)return!1;let s=this.upTo(e.shared).extend(n,[]);return s.records.length<=
A.records&&s.owner===e.owner&&s.provisions.owner_key===e.owner_key&&s.provisions.has_standing_order===e.has_standing_order&&(this.records.slice(e.shared).every(Ki)||this.provisions.owner_key===e.owner_key)}catch(n){
if(n instanceof _e)return!1;throw n}}fork({skipped:e,records:t}){let n=this.hashes.slice(e,e+t.length),s=t.slice(0,n.length).findIndex((o,i)=>E.record(o)!==n[i]);return s<0?null:e+s}upTo(e){let t=r.verify(
this.group,this.records.slice(0,1));return this.records.slice(1,e).reduce((n,s)=>n.link(s,[]),t)}extend(e,t){let n=e.reduce((s,o)=>{let i=Js(o);return w(!i||s.admitsOverruling(i),"Chain.Link"),s.link(
o,t)},this);return w(t.every(s=>s()),"Chain.Signature"),n}link(e,t){let{named:n,holds:s,begins:o,owner:i=this.owner,provisions:a}=Gh(this,e);w(n.group===this.group&&n.previous===this.last,"Chain.Link"),
w(n.version===tr,"Chain.Version"),t.push(s);let c=E.record(e),f=o?{...o,number:this.tenures.length,owner:i,record:c}:this.current,l=o?[...this.tenures,f]:this.tenures,[u,h]=[[...this.records,e],[...this.
hashes,c]];return new r(this.group,u,i,a,l,f,h)}};function Yh(r){return r.flatMap(t=>Js(t)??[]).map(Zh).flatMap(t=>[...t,...Yh(t)])}function Zh(r){return Ze(R(pt),r.records)}function Jh(r){let{hint:e,
name:t,web:n}=r.value;return Gt(e)&&et(t,A.labelBytes)&&et(n??"",A.addressBytes)&&xt(e.server,E.card,r)?r:null}var ne=class extends AggregateError{name="Unreachable";constructor(e){super(e,`no server gave a true answer: ${e.map(t=>t.message).join("; ")||"no address to call"}`)}},tt=class extends Error{wasHeard;constructor(e,t,n=!0){
super(`${e}: ${t instanceof Error?t.message:t}`,{cause:t}),this.wasHeard=n}},ar=class extends Error{constructor(){super("its chain is older than the one asked for")}},Jg={ReadOnly:"only moderators can\
 post here",SlowMode:"slow mode is on here, so wait before you post again",NoCircles:"only moderators can make circles in this group",Guarded:"only the owner can set the retention, purge over 1,024 po\
sitions at once, purge over 1,024 a day that are older than 7 days, or remove the owner of a circle that you are in",InvitePaused:"the invite is paused; try again later, or ask a moderator",InviteBusy:"\
the invite has admitted all that it may for now; try again in a minute",GroupClosed:"the group's owner has closed it; members can still read it, retract what they wrote, and leave"},J=class extends Error{refusal;name="\
Refused";constructor(e){super(Jg[e]??`the group's authority refused: ${e}`),this.refusal=e}},Jn=class extends Error{name="NotMember";constructor(){super("you are not a member of this group; to come in\
, you need an invite to it")}};function Ft(r,e){if(e==="NotMember")return new Jn;let t=new J(e);return e==="DeadlinePassed"||e==="Unsettled"?new Rt([r],t):t}var Ve=class extends Error{problem;name="De\
clined";constructor(e){super(`the server declined: ${e.kind}${e.kind==="BadRequest"?` ${JSON.stringify(e.value.slice(0,200))}`:""}`),this.problem=e}},St=class extends Error{version;name="Incompatible";constructor(e){
super(`the server speaks wire version ${e}, and this program version ${bs}; `+(e<bs?"its operator must upgrade it":"upgrade this program, or reload this page")),this.version=e}},Qg=/^format version (\d{1,3}) is not supported; this release speaks version (?!\1\b)(\d{1,3})(;|$)/;
function es(r){let e=r.kind==="BadRequest"&&Qg.exec(r.value)?.[2];return e?new St(Number(e)):new Ve(r)}var Dt=class extends Error{name="Full";constructor(){super("the server is full; ask its operator \
for more room")}},mt=class extends Error{name="Stopped";constructor(){super("the group is stopped: its authority was restored from a backup or lost two disks, and may lack part of its history, so tryi\
ng again will not help until it is reopened; ask its operator or its owner")}},Rt=class extends Error{entries;name="OutcomeUnknown";constructor(e,t){super("the write may or may not have been saved",{cause:t}),
this.entries=e}},gn=class extends Error{name="PartlyDone";constructor(e){super(`only a part was done: ${e.message}`,{cause:e})}},Ie=class extends Error{evidence;name="Forked";constructor(e){super("the\
 group has been shown with two different histories; tell its owner"),this.evidence=e}},Vr=class extends Error{evidence;name="OtherBranch";constructor(e){let t=e?"an authority signed two branches of th\
e group's chain":"the group's chain has two branches";super(`${t}, and the server is on the other; ask for a new link`),this.evidence=e}},Qn=class extends Error{name="Withheld";constructor(){super("th\
e server held back commits that the group's authority had signed")}};function cr(r){return r.map(({cause:e})=>e)}function rt(r,e){return r instanceof Ve&&r.problem.kind===e}function zi(r){let[e]=cr(r),
t=n=>[_e,Qn,Vr].some(s=>n instanceof s)||n instanceof J&&n.refusal==="WrongHome";return cr(r).some(t)?"Lied":e instanceof Ve&&e.problem.kind==="Busy"?{Busy:e.problem.retry_after_ms}:e instanceof ar||rt(
e,"UnknownGroup")?"Behind":e instanceof St||e instanceof Ve&&!rt(e,"Unavailable")?"Declined":r.some(n=>n instanceof tt&&n.wasHeard)?"Unavailable":"Unreachable"}function Vi(r,e=[]){return cr(e).some(t=>rt(
t,"Stopped"))?new mt:cr(e).some(t=>rt(t,"Full"))?new Dt:Ff(r)??new ne(r)}function Ff(r){let e=cr(r).filter(t=>!rt(t,"UnknownGroup"));return e.every(t=>t instanceof St)?e.at(-1):void 0}function ew(r){if(!(r instanceof ne&&cr(r.errors).some(e=>rt(e,"Unavailable"))))throw r;return{kind:"Problem",value:{kind:"Busy",retry_after_ms:0}}}async function gt(r,e,t,n){let s="no answer",o=async a=>{
for(let c=1;;c++){let f=await r.call(e,{signal:a}).then(({first:l})=>l,ew);if(f.kind===t)return f;if(s=f.kind==="Problem"?es(f.value):new _e("Shape"),f.kind!=="Problem"||f.value.kind!=="Busy")return null;
await ir(Math.min(f.value.retry_after_ms,pn)+Wn(c),a)}},i=await dt(a=>[o(a)],n,ce());if(i)return i;throw s instanceof Ve||s instanceof St?s:new ne([new tt(r.addresses.join(),s)])}function Qh({key:r},e,t){ie(vs,t);let n=Pf(Vt(16),t);return r.first.signed(E.charter,{version:Df,owner:r.public,server:e,salt:n})}async function ed({links:r,timeLimitMs:e},t,n){let s=r.to(t.server,[t]),
{value:o}=await gt(s,{kind:"Found",value:n},"Chain",e),[i]=o.records;return w(i?.kind==="Genesis","Shape"),w(E.charter(i.charter.value)===E.charter(n.value),"OtherRequest"),{id:E.record(i),part:o}}var Wi=2n**64n-1n;function kr(r){return{kind:"Before",end:Wi,count:r}}function td(r){return{kind:"MessagesBefore",start:0n,end:Wi,count:r}}function Qs({kind:r}){return r==="From"||r==="MessagesFrom"}function eo({
kind:r}){return r==="MessagesFrom"||r==="MessagesBefore"}function jf(r,e){let t="start"in r?{...r,start:e(r.start)}:r;return"end"in t?{...t,end:e(t.end)}:t}function ts(r,e,t){let n=a=>a<e?e:a>t?t:a,[s,
o]=[jf(r,n),BigInt(Math.min(r.count,A.slots))];if(s.kind==="From")return{start:s.start,end:n(s.start+o)};if(s.kind==="Before")return{start:n(s.end-o),end:s.end};let i=Qs(r)?s.start:s.end;return o===0n||
s.end<s.start?{start:i,end:i}:s}function rd(r,e,t){let n=Math.min(r.count,A.slots);return e-t>=n+A.pageOthers?0:Math.max(n-t,0)}function Gi(r){return 1n<<BigInt(r)}function nd({level:r,start:e}){return e+Gi(r)}function tw(r,e){let t=[];for(let n=r;n<e;){let s=0;for(;n%Gi(s+1)===0n&&n+Gi(s+1)<=e;)s++;t.push({level:s,start:n}),n+=
Gi(s)}return t}var fr=class r{peaks;static EMPTY=new r([]);constructor(e){this.peaks=e}get size(){let e=this.peaks.at(-1);return e?nd(e):0n}root(){let e=He;for(let t of this.peaks)e=t.root??=E.treeRoot(
[e,t.hash]);return e}push(e,t=0){let n=[...this.peaks],s={level:t,start:this.size,hash:e};for(let o=n.at(-1);o?.level===s.level;o=n.at(-1))n.pop(),s={level:o.level+1,start:o.start,hash:E.treeNode([o.hash,
s.hash])};return new r([...n,s])}fill(e,t){if(e<this.size||e>=1n<<53n)return null;let n=tw(this.size,e);return n.length!==t.length?null:t.reduce((s,o,i)=>s.push(o,n[i]?.level),this)}descendsFrom(e,t){
let n=this.peaks.map(nd).find(o=>o>=e.size);return(n===void 0?null:e.fill(n,t))?.peaks.every((o,i)=>o.hash===this.peaks[i]?.hash)??!1}};function sd(r,e,{position:t,peaks:n,...s}){let o=fr.EMPTY.fill(t,n);return w(o,"Link.Peaks"),{group:r,stream:e,tree:o,...s}}function to(r){return{stream:r.stream,position:r.tree.size-1n,id:r.previous}}
function bt(r){return{stream:r.stream,position:r.position,id:E.commit(r)}}function lr(r,e){return r.stream===e?.stream&&r.position===e.position&&r.id===e.id}function wn(r){return r.tenure+(r.class==="\
Seal"?1:0)}function od(r,e,t,n){let{stream:s,messages:o,time:i}=e,a=E.commit(e);return{group:r,stream:s,tree:t.push(a),previous:a,roots:n,messages:o,tenure:wn(e),time:i}}function qf(r,e,t,n){return w(
t?.size===e.position&&t.root()===e.tree,"Link.Peaks"),w(E.state(n)===e.state,"Link.Roots"),od(r,e,t,n)}function id(r,{positions:e,subtrees:t,last:n,changes:s}){let o=e.start===r.tree.size?r.tree.fill(
e.end-1n,t):null;w(o,"Link.Peaks");let i=s.reduce(cd,r.roots);return n.kind==="Id"?{...r,tree:o.push(n.value),previous:n.value,roots:i}:(w(n.value.time>=r.time,"Link.Time"),qf(r.group,n.value,o,i))}function ad(r,e){
w(e.time>=r.time,"Link.Time");let{group:t,stream:n,tree:s}=r,o=e.kind!=="Withheld";w(!o||Ws(e.entry)===(e.kind==="Stripped"),"Link.Text");let i=o?$i(e.entry.content):"Message",a=i==="Message"||i==="Pu\
rge",c=o?e.changes:[];w(i!=="Message"||c.length===0,"Link.Roots");let f=nw(r.roots,c),l={stream:n,position:s.size,previous:r.previous,tree:s.root(),tenure:o&&e.entry.content.kind==="Loss"?e.entry.content.
tenure:r.tenure,time:e.time,class:i,messages:r.messages+(a&&r.messages<2n**64n-1n?1n:0n),state:E.state(f),author:o?ji(e.entry):e.author,entry:o?Gn(t,{stream:n,entry:e.entry}):e.entry};return{header:l,
tip:od(t,l,s,f)}}var rw=["Settings","Roster","Bans","Invites"];function nw(r,e){let t=r,n=-1;for(let s of e){let o=rw.indexOf(s.kind),i=cd(t,s);w(o>n&&E.state(i)!==E.state(t),"Link.Roots"),[t,n]=[i,o]}
return t}function cd(r,e){switch(e.kind){case"Settings":return{...r,settings:e.value};case"Roster":return{...r,roster:e.root,members:e.members};case"Bans":return{...r,bans:e.value};case"Invites":return{
...r,invites:e.value}}}function Xi(r,e,t=E.statement){let n=r.tenures[e.value.tenure];return w(n,"Tenure"),w(e.value.group===r.group&&xt(n.key,t,e),"Signature"),e}function Yi(r,e){let t=r.tenures[e.value.tenure]?.key,n=t&&e.
value.heads.length>1&&xt(t,E.flatStatement,e);return Xi(r,e,n?E.flatStatement:E.statement)}function Er(r,e,t){w(t.value.tenure===r.current.number,"Tenure");let n=Xi(r,t);return w(n.value.request===e,"\
OtherRequest"),n}function fd(r,e,t){w(t.kind==="Verdicts","Shape");let n=Er(r,E.submit(e),t.value),{verdicts:s}=n.value;w(s.length===e.entries.length,"Shape");let o=e.entries.map((i,a)=>{let c=s[a];if(c?.
kind==="Refused")return Pr(c.value);w(c?.kind==="Committed","Shape");let f=c.value;w(f.stream===i.stream&&f.entry===Gn(r.group,i),"Receipt"),w(f.class===$i(i.entry.content)&&f.author===ji(i.entry),"Re\
ceipt");let l=r.tenures[f.tenure];return w(l,"Receipt"),{...bt(f),position:De(l,f.position)}});return{statement:n,results:o}}function Wr(r,e,t){w(t.kind==="Verdicts","Shape");let n=Er(r,E.ask(e),t.value),
{heads:s,verdicts:o}=n.value;return w(s.length===0&&o.length===1,"Shape"),{statement:n,verdict:o[0]}}function Zi(r,e,t){let{statement:n,verdict:s}=Wr(r,e,t);return w(s?.kind==="Refused"||s?.kind==="Ha\
ndoff","Shape"),{statement:n,verdict:s}}function rs(r,e,t){w(t.kind==="Verdicts","Shape");let n=Er(r,E.ask(e),t.value);return w(n.value.verdicts.length===0,"Shape"),{statement:n}}function Xt({value:r}){
let e=r.verdicts.flatMap(t=>t.kind==="Committed"?[bt(t.value)]:[]);return[...r.heads,...e]}function ld(r,e,t){let[{operation:n},{statement:s,verdict:o}]=[e,Wr(r,e,t)];w(n.kind==="Own"&&o?.kind==="Own","Shape");let[i,a]=[o.value,n.from+BigInt(A.ownSlots)];return w(i.every(([c],f)=>c>(i[f-1]?.[0]??
n.from-1n)&&c<a),"Shape"),{statement:s,own:i}}function $f({reader:r,requester:e},t){return[...r.heads.values(),...e.ledger.receipts.all()].filter(s=>s.tenure>t)}function ud(r,e,t){let{directory:n,reader:s}=r,o=n.chain?.rival(e),i=o&&n.chain?.contest(
o.chain);if(i==="Loses")return;if(!o||i==="Wins")return void n.learn(e);if(n.evidence=o.evidence,!t)return;let a=o.evidence?$f(r,o.signer.number):[];n.take(o.chain,e.card);for(let c of a)s.giveUp(c,0n);
if(a.length>0)throw new Ie(o.evidence)}var dd=T({commits:P,messages:P});function Ar(r){return{commits:r,messages:r}}function pd(r,e,t,n,s){let o=i=>s.reduce((a,{position:c})=>we(c)===we(a)?c+1n:a,i);switch(e){case"Full":return{commits:n,messages:Sr(
n,r.messages)};case"Messages":return{commits:r.commits<r.messages?r.commits:o(t),messages:n};case"Heads":{let i=o(r.commits);return{commits:i,messages:Sr(i,o(r.messages))}}}}function md(r,e){return e&&
r!=="Full"?"Messages":"Full"}function gd(r,e,t,n){return n?t<e.messages&&!(r.commits<=t&&t<r.messages):t<e.commits}function Kf({commits:r,messages:e},t){return{commits:_t(r,t),messages:_t(e,t)}}function wd({
commits:r,messages:e},t){return{commits:Sr(r,t),messages:Sr(e,t)}}function zf(r,e){return typeof r=="bigint"?_t(r,e):r&&Kf(r,e)}function yd(r,e){return typeof r=="bigint"?e.renumbered(r):r&&{commits:e.
renumbered(r.commits),messages:e.renumbered(r.messages)}}function Vf(r,e,t){return hd(e,r)?t:hd(t,r)||sw(e,r)?e:xd(e,t)}function hd(r,e){return typeof r!="object"||typeof e!="object"?r===e:r.commits===
e.commits&&r.messages===e.messages}function sw(r,e){if(r===void 0||e===void 0)return typeof e=="object";let t=n=>typeof n=="bigint"?Ar(n):n;return t(r).commits<t(e).commits||t(r).messages<t(e).messages}
function xd(r,e){return r===void 0||e===void 0?r??e:typeof r=="bigint"?typeof e=="bigint"?Sr(r,e):xd(e,r):typeof e=="bigint"?r.messages>e?r:e:{commits:Sr(r.commits,e.commits),messages:Sr(r.messages,e.
messages)}}function _t(r,e){return r<e?r:e}function Sr(r,e){return r>e?r:e}var ow=1024,ro=class{streams=new Map;left=new Map;get isResumed(){return this.streams.size+this.left.size>0}get count(){return this.streams.size}get(e){return this.streams.get(e)}progress(e){return this.
streams.get(e)??this.left.get(e)}set(e,t){if(t===this.progress(e)||(this.left.delete(e),typeof t=="object"?this.streams.set(e,t):this.streams.delete(e),typeof t!="bigint"))return;this.left.set(e,t);let[
n]=this.left.keys();n&&this.left.size>ow&&this.left.delete(n)}saved(){return{cursors:[...this.streams],left:[...this.left]}}},Wf=class extends ro{kept;constructor(e){super(),this.kept=e;let{cursors:t,
left:n}=e.saved();for(let[s,o]of[...n,...t])this.set(s,o)}move(e,t){this.kept.set(e,Vf(this.progress(e),this.kept.progress(e),t)),this.set(e,t)}},ns=class{kept=new ro;session=null;isCleared=!1;rewinds=new Map;openSession(){
return this.isCleared=!1,this.session=new Wf(this.kept),this.session}clear(){[this.kept,this.isCleared]=[new ro,!0]}rewind(e,t){this.rewinds.set(e,_t(t,this.rewinds.get(e)??t));for(let n of[this.kept,
this.session])n?.set(e,zf(n.progress(e),t))}merge({cursors:e,left:t}){if(this.isCleared)return;let{kept:n}=this;for(let[s,o]of[...t,...e]){let i=this.rewinds.get(s);n.set(s,Vf(void 0,n.progress(s),i===
void 0?o:zf(o,i)))}}saved(){return{...this.kept.saved(),isResumed:this.kept.isResumed}}};var bd="/v1/client",Ji=class extends Error{};function iw(r){let{value:e,additions:t}=Zl(fu,r),n=t.get(ei);try{return n?{...e,staples:Ze(pu,n)}:e}catch{return e}}async function*vd(r,e){let t=[],n=0,s=null;
for await(let o of r){if(e?.(o.length),t.push(o),n+=o.length,n<(s??4))continue;let i=new It(aw(t,n));for(;i.left>=(s??4);)s===null?(s=i.number(4),w(s<=A.frameBytes,"Malformed")):(yield iw(i.take(s)),s=
null);n=i.left,t=[i.take(n)]}if(s!==null||n>0)throw new Error("the response ended inside a frame")}function aw(r,e){let t=new Uint8Array(e),n=0;for(let s of r)t.set(s,n),n+=s.length;return t}var Gf={first:350,margin:100,page:1e4},yn=A.statusPeriodMs*1.5,Qi=class{rtt=null;lastBytes=new Map;open=new Set;timeoutMs(e="live"){return e==="history"?Gf.page-yn:this.rtt?this.rtt.smoothed+Math.max(
this.rtt.variation*4,Gf.margin):Gf.first}sample(e){let t=Math.min(e,this.timeoutMs()*2),{smoothed:n,variation:s}=this.rtt??{smoothed:t,variation:t*2/3};this.rtt={smoothed:(n*7+t)/8,variation:(s*3+Math.
abs(n-t))/4}}},ea=class{path;dueAt;own=new AbortController;address;outcome;isLate=!1;byteBefore;constructor(e,t,n,s,o){this.path=e,this.dueAt=o;let{own:i}=this;this.address=n.address,this.byteBefore=e.
lastBytes.get(n.address),e.open.add(this),i.signal.addEventListener("abort",()=>e.open.delete(this)),s.signal.addEventListener("abort",()=>i.abort(s.signal.reason),{signal:i.signal}),this.outcome=this.
run(t,{...n,signal:i.signal},s)}get heardAt(){let e=this.path.lastBytes.get(this.address);return e&&e!==this.byteBefore?e.at:-1/0}async run(e,t,{heard:n,isInterim:s}){let[{path:o,address:i},a]=[this,performance.
now()],c=u=>{o.sample(u),this.dueAt=Math.max(this.dueAt,performance.now()+2*u+A.firstStatusMs)},[f,l]=[0,!1];try{let u=vd(e.call({...t,connected:c}),d=>{f++===0&&t.lane==="live"&&o.sample(performance.
now()-a),o.lastBytes.set(i,{at:performance.now()}),l||n?.(d)}),h=async(d,m,g)=>{let p=performance.now()+d+yn-A.statusPeriodMs,b=()=>Math.max(p,this.heardAt+yn),y=async k=>{for(let M=-1;M!==f;await g(k))
await dt(v=>[Pi(b,()=>o.timeoutMs(),v),m(v)],1/0,k),M=f},x=await dt(k=>[u.next(),y(k)],1/0,t.signal);if(!x)throw new Error("the tail fell silent");return x.value??null};for(;;){let{value:d}=await u.next();
if(t.signal.throwIfAborted(),!d)throw new Error("the response had no answer");if(d.kind==="Problem"&&d.value.kind==="Unavailable")throw es(d.value);if(l=!s?.(d,i)&&d.kind!=="Status",l)return{address:i,
first:d,next:h}}}catch(u){return this.own.abort(),new tt(i,u,f>0)}}};var kd={bytesPerSecond:16e3,mostSeconds:4},cw=256,ss=class extends Error{},ta=class{transport;hasHome;links=new Map;constructor(e,t){this.transport=e,this.hasHome=t}to(e,t){let n=t.filter(a=>a.server===
e),s=[...new Set(n.flatMap(a=>this.transport.addresses(a)))],o=`${e}@${s}`;this.links.size>=cw&&!this.links.has(o)&&this.links.clear();let i=this.links.get(o)??new no(this.transport,e,s,this.hasHome);
return this.links.set(o,i),i}},no=class r{transport;server;addresses;isCrowded;path=new Qi;preferred;constructor(e,t,n,s=!1){this.transport=e,this.server=t,this.addresses=n,this.isCrowded=s,this.preferred=
Math.floor(Math.random()*n.length)}at(e){return new r(this.transport,this.server,[e])}avoid(e){this.addresses[this.preferred]===e&&(this.preferred=(this.preferred+1)%this.addresses.length)}disconnect(e=this.
addresses){for(let t of e)this.transport.disconnect?.(this.server,t)}async call(e,t){let n=t.wanted?[ie(ge(lt,ot),[ei,ie(du,t.wanted)])]:[],s=Mt(Uint8Array.of(bs),ie(uu,e),...n),o=new Set,i=async a=>{
for(let c=performance.now()+Ed(s);;c=performance.now())await this.untilSilent(o,()=>c+yn,t,a),t.silent?.()};try{return await dt(c=>[this.ask(s,o,t,c),i(c)],1/0,t.signal)}finally{for(let a of o)a.own.abort(),
t.isErrand&&a.heardAt<0&&this.avoid(a.address)}}async ask(e,t,n,s){let[{path:o,server:i},{lane:a="live",isErrand:c,isUrgent:f}]=[this,n],l=new Map;for(let u=0,h=0;;){let m=[...this.addresses.slice(this.
preferred),...this.addresses.slice(0,this.preferred)].find(y=>!l.has(y)&&![...t].some(({address:x})=>x===y)),g;if(m!==void 0){let y=((o.rtt?A.firstStatusMs:0)+o.timeoutMs())*2**Math.min(u,2),x=c?1/0:this.
isCrowded&&!f||a==="history"?yn:y-o.timeoutMs(),k=performance.now()+Ed(e)+x,M=new ea(o,this.transport,{server:i,address:m,lane:a,body:e},n,k);t.add(M),g=M}else if(t.size>0)l.clear(),g={dueAt:performance.
now()+Wn(++h,2*A.statusPeriodMs),isLate:!1};else throw new ne([...l.values()]);let p=y=>this.untilSilent(t,()=>g.dueAt,n,y),b=await dt(y=>[...[...t].map(x=>x.outcome.then(()=>x)),p(y)],1/0,s);if(b){let y=await b.
outcome;if(t.delete(b),!(y instanceof tt))return this.win(y,t);if(this.avoid(b.address),l.set(b.address,y),c&&y.wasHeard||y.cause instanceof Ji)throw new ne([...l.values()])}else m!==void 0&&([g.isLate,
u]=[!0,u+1],this.avoid(m))}}untilSilent(e,t,{lane:n},s){let o=({address:a,heardAt:c})=>Math.max(c+yn,this.transport.inLineUntil?.(this.server,a)??0);return Pi(()=>Math.max(t(),...[...e].map(o)),()=>this.
path.timeoutMs(n),s)}win(e,t){this.preferred=this.addresses.indexOf(e.address);for(let{own:n,address:s,isLate:o,heardAt:i}of t){n.abort();for(let a of this.path.open)o&&i<0&&a.address===s&&a.own.abort(
new ss);this.disconnect([s])}return e}};function Ed({length:r}){return Math.min(Math.floor(r/kd.bytesPerSecond),kd.mostSeconds)*1e3}function ra(r){if(r.kind==="Problem")throw es(r.value);return r}async function jt(r,e,t,n){
let s="Silent",o=()=>{s="Waiting"};try{return await dt(a=>[r({signal:a,isErrand:!0,heard:o}).then(()=>!0)],e,t)?{outcome:"Answered",errors:[]}:{outcome:s,errors:[new tt(`${n?.addresses}`,"no answer")]}}catch(i){
let a=i instanceof ne?i.errors:[new tt(`${n?.addresses}`,i)];return{outcome:a.some(({cause:f})=>rt(f,"Busy")||rt(f,"Unavailable"))?"Waiting":"Failed",errors:a}}}var Sd=32,fw=200n,Or=2n**64n-1n,so=T({stream:S,position:P,id:S,tenure:L}),na=class{streams=new Map;floors=new Map;trees=new Map;superseded=[];of(e){return this.streams.get(e)??[]}all(){return[...this.
streams.values()].flat()}clear(){for(let e of[this.streams,this.floors,this.trees])e.clear()}add(e){if(this.of(e.stream).some(({id:n,isOwn:s})=>s&&n===e.id&&!e.isOwn))return;let t=this.of(e.stream).filter(
({id:n})=>n!==e.id);this.streams.set(e.stream,[...t,e].sort((n,s)=>Number(n.position-s.position))),e.position<this.floor(e.stream)&&this.setFloor(e.stream,e.position)}receive(e,t){this.superseded.includes(
t.id)||(this.removeAncestors(e),this.add(t))}removeAncestors({stream:e,position:t,tree:n}){let s=this.trees.get(e);if(!s)return;let o=this.within(e,s.size,t);if(s.size+BigInt(o.length)!==t)return;let i=o.
reduce((a,{id:c})=>a.push(c),s);i.root()===n&&(this.remove(e,a=>o.includes(a)),this.trees.set(e,i),this.superseded=[...this.superseded,...o.map(({id:a})=>a)].slice(-A.entries))}remove(e,t){let n=this.
of(e).filter(s=>!t(s));if(n.length>0)this.streams.set(e,n);else for(let s of[this.streams,this.floors])s.delete(e)}floor(e){return this.floors.get(e)??0n}setFloor(e,t){t===Or&&this.trees.delete(e),this.
within(e,0n,t).length>0?this.floors.set(e,t):this.floors.delete(e)}hidden(){return[...this.floors].map(([e,t])=>this.within(e,0n,t))}within(e,t,n){return this.of(e).filter(({position:s})=>t<=s&&s<n)}oldestWindow(e,t,n){
let s=this.within(e,t,n).map(({position:a})=>a),[o=0n]=s,i=s.findLast(a=>a<o+fw);return i===void 0?null:{kind:"From",start:o,count:Number(i-o)+1}}};var lw=256,uw=65536,Xf=4096,Od=T({record:S,position:P}),hw=T({place:Od,time:L,addressed:Ct,bytes:L}),Md=T({numberings:R(ge(S,T({losses:R(P),base:P}))),aside:R(ge(Od,so)),own:R(hw)});function Td(r,e){return(r.
current.loss>0||e.current.loss>0)&&!e.continues(r.current.record)}var sa=({addressed:r})=>r.entry.content.kind==="Message",oo=({addressed:r,position:e})=>`${r.stream} ${e}`,os=({addressed:r,place:e})=>oo(
{addressed:r,position:e.position});function dw(r,e){return r.kind==="Purge"?r.ranges.some(({start:t,end:n})=>t<=e&&e<n):r.kind==="Retract"?r.position===e:r.kind==="Expire"&&e<r.before}var oa=class{numberings=new Map;aside=[];own=[];dropped=new Set;numbering(e){
return this.numberings.get(e)??mn.PLAIN}noteOwn(e,t,n,s){this.keep({place:{record:e,position:t},time:n,addressed:s,bytes:ie(Ct,s).length})}keep(e){let{stream:t,entry:n}=e.addressed,s=i=>i.place.position!==
e.place.position||i.addressed.stream!==t;this.drop(i=>i.addressed.entry.signature===n.signature&&s(i)),this.own=this.own.filter(s),this.forgetPurged(t,n.content),this.own.push(e);let o=this.own.reduce(
(i,a)=>i+a.bytes,0);for(;this.own.length>lw||o>uw;)o-=this.own.splice(Math.max(this.own.findIndex(sa),0),1)[0]?.bytes??0}drop(e){for(let t of this.own.filter(e))this.dropped.add(os(t));this.own=this.own.
filter(t=>!e(t));for(let t of[...this.dropped].slice(0,-Xf))this.dropped.delete(t)}noteJoins(e,t,{streams:n,refusals:s}){for(let o of t.filter((i,a)=>s[a]===null)){let i=n.find(({state:a})=>a.head.stream===
o.stream);i&&this.noteOwn(e.current.record,i.numbering.position(i.member.joined),i.member.joined_at,o)}}notePurges(e){for(let{stream:t,entry:n}of e)n&&this.forgetPurged(t,n.content)}forgetPurged(e,t){
["Purge","Retract","Expire"].includes(t.kind)&&this.drop(n=>sa(n)&&n.addressed.stream===e&&dw(t,n.place.position))}setAside(e,t){for(let n of t){let s=e.tenures[n.tenure];s&&this.aside.push([{record:s.
record,position:De(s,n.position)},n])}this.aside=this.aside.slice(-Xf)}follow(e,t,n){let s=this.aside.filter(([c,f])=>f.stream===t&&Ad(c,e,n));s.length>0&&(this.aside=this.aside.filter(c=>!s.includes(
c)));let o=this.numbering(t),i=o.parting(n);n.base>0n?this.numberings.set(t,n):this.numberings.delete(t);let a=i!==null&&n.position(i)-i<=o.base?n.position(i):null;return{survivors:s.map(([,c])=>c),rewind:a}}lost(e){
return this.own.flatMap(({place:n,time:s,addressed:o})=>{if(e.continues(n.record))return[];let i=this.numbering(o.stream),a=!e.has(n.record)||i.base===De(e.current,0n),c=e.tenures.slice(e.tenures.findIndex(
({record:l})=>l===n.record)+1);return(a?!Ad(n,e,i):c.some(({copied:l})=>l!==null&&l<=s))?[{position:n.position,time:s,addressed:o,isCertain:a}]:[]}).sort((n,s)=>Number(sa(n))-Number(sa(s)))}find(e,t){
return this.lost(e).find(n=>oo(n)===oo(t))}dismiss(e){this.drop(t=>os(t)===oo(e))}replace(e,t){this.own=this.own.map(n=>os(n)===oo(e)?{...n,addressed:t}:n)}saved(){return{numberings:[...this.numberings],
aside:this.aside,own:this.own}}merge({numberings:e,aside:t,own:n}){for(let[a,{losses:c,base:f}]of e)f>this.numbering(a).base&&this.numberings.set(a,new mn(c,f));let s=new Set(this.aside.map(([,{id:a}])=>a));
this.aside=[...this.aside,...t.filter(([,{id:a}])=>!s.has(a))].slice(-Xf);let o=new Map(this.own.map(a=>[os(a),a.addressed.entry.deadline])),i=a=>a.addressed.entry.deadline>(o.get(os(a))??-1);for(let a of n)
i(a)&&!this.dropped.has(os(a))&&this.keep(a);this.own.sort((a,c)=>a.time-c.time)}};function Ad({record:r,position:e},t,n){return t.has(r)&&n.has(e)}var pw=5e3,ia=class{user;group;isServedAfter;silences=new Map;chain=null;hints=[];web=null;leastTenure=0;wanted=null;hasChangedBranch=!1;evidence=null;isKnownAtHome=!1;changed=()=>{};breaks=0;crossed=(e,t)=>{};signedLookup=null;constructor(e,t,n=()=>!1){
this.user=e,this.group=t,this.isServedAfter=n}want({tenure:e,last:t=null,web:n=null}){this.web=n,[this.leastTenure,this.wanted]=[e,t&&this.chain?.has(t)?null:t]}follows({tenure:e,last:t}){return this.
tenure>=e&&(!t||t===this.wanted||this.chain?.has(t)===!0)}expect(e,t){this.leastTenure=Math.max(this.leastTenure,e);let n=new Map([...t,...this.hints].map(s=>[Yf(s),s]));this.hints=[...n.values()].slice(
0,A.hints),this.changed()}get card(){return(this.chain&&this.user.cards.get(this.chain.current.server))??null}get usable(){return this.chain&&!this.wanted&&this.chain.current.number>=this.leastTenure?
this.chain:null}get known(){return{skipped:0,records:this.chain?.records??[],card:this.card}}get tenure(){return Math.max(this.leastTenure,this.chain?.current.number??0)}isRelay(e){return e!==null&&e!==
this.chain?.current.server}get authority(){return this.usable&&this.user.links.to(this.usable.current.server,this.sources())}learn(e,t){let n=this.chain?.rival(e);if(!n)return this.take(this.merged(e),
e.card);let s=this.chain?.contest(n.chain);if(s==="Wins")return this.take(n.chain,e.card);if(s==="Loses")throw new ar;if(this.evidence=n.evidence??this.evidence,(this.wanted&&n.chain.has(this.wanted)||
t===this.chain?.current.server)&&!this.isServedAfter(n.signer.number))return this.take(n.chain,e.card);throw this.wanted&&e.card&&Gt(e.card.value.hint)&&this.expect(0,[e.card.value.hint]),new Vr(n.evidence)}merged(e){
try{return Zn.merge(this.group,this.chain,e)}catch(t){throw t instanceof _e&&["Chain.Link","Chain.Conflict"].includes(t.failure)&&this.hasChangedBranch?new Error("its chain continues a branch that has\
 been left"):t}}take(e,t){this.hasChangedBranch||=this.chain!==null&&!e.has(this.chain.last);let n=this.card?.value.hint,s=this.chain;this.chain=e,s?.contest(e)==="Wins"&&(this.leastTenure=Math.min(this.
leastTenure,e.current.number)),s&&Td(s,e)&&(this.breaks++,this.crossed(s,e)),this.wanted&&e.has(this.wanted)&&(this.wanted=null);let{server:o}=e.current;if(n&&n.server!==o&&this.expect(0,[n]),t?.value.
hint.server===o&&t.value.serial>(this.card?.value.serial??-1n)){let i=Jh(t);i&&this.user.cards.set(o,i)}return this.changed(),e}get savedHints(){let{homeHint:e}=this.user;return!e||this.hints.some(t=>Yf(
t)===Yf(e))?this.hints:[...this.hints.slice(0,A.hints-1),e]}sources(){let e=this.card?.value;return e?[{...e.hint,web:e.web},...this.hints]:[...this.hints]}get held(){return{known:this.chain?.records.
length??0,last:this.chain?.last??null}}lookup(e){let{key:t}=this.user,n=[...this.card?[this.card.value.hint]:[],...this.hints].slice(0,A.hints),{group:s,tenure:o}=this,i=this.wanted?{known:0,last:this.
wanted}:this.held,a={user:t.public,home:e,group:s,...i,tenure:o,hints:n,certificate:t.credential},c=E.lookup(a);return this.signedLookup?.digest!==c&&(this.signedLookup={digest:c,lookup:t.signed(E.lookup,
a)}),this.signedLookup.lookup}async locate(){let{home:e}=this.user,t=[];for(let n of[...e?[e]:[],...this.searchLinks()]){let s=await this.askOnce(n);if(s.length===0&&this.usable)return this.usable;t.push(
...s)}throw Vi(t)}searchLinks(){let e=this.user.links.to(He,[{server:He,web:this.web}]);return[...this.sourceLinks(),...e.addresses.length>0?[e]:[]]}sourceLinks(){return this.sources().map(t=>this.user.
links.to(t.server,[t])).filter(({addresses:t})=>t.length>0)}async ask(e,t){let n=e===this.user.home?{kind:"Lookup",value:this.lookup(e.server)}:{kind:"Chain",group:this.group,...this.held},s=ra((await e.
call(n,t)).first);if(w(s.kind==="Chain","Shape"),this.learn(s.value,e.server),!this.usable)throw new ar}async askOnce(e){let t=Math.min(pw,this.user.timeLimitMs),{errors:n}=await jt(({signal:s})=>this.
ask(e,{signal:s}),t,ce(),e);return e!==this.user.home&&e.server!==this.chain?.current.server&&e.disconnect(),n}};function Yf({server:r,addresses:e}){return`${r}@${e}`}function Rd(r,e,t){let{statement:n,verdict:s}=Wr(r,e,t);return w(e.operation.kind==="Homes"&&s?.kind==="Homes"&&s.homes.every(Gt),"Shape"),{statement:n,verdict:s}}function _d(r,e,t){let[{operation:n},
{statement:s,verdict:o}]=[e,Wr(r,e,t)];return w(n.kind==="HandOff","Shape"),w(o?.kind==="Handoff"||o?.kind==="Attempt"&&n.attempt===null,"Shape"),{statement:s,verdict:o}}var Zf=class extends Error{name="ChainFull";constructor(){super(`the group's chain has ${A.records} records, so its server and its owner can no longer change`)}};function Yt({user:r},e){return r.links.
to(e.server,[e])}function aa({directory:r}){if(!r.authority)throw new ne([]);return r.authority}async function ur({directory:r}){return r.chain??r.locate()}async function qt(r){let{requester:e,directory:t}=r,
{value:n,hangUp:s}=await e.ask({kind:"Homes"},Rd,{signal:ce()});s();let{homes:o,last:i}=n.answer.verdict;t.expect(0,[...t.hints,...o]);let{chain:a}=n;return a.has(i)||(a=await t.locate()),a.has(i)||(a=
await Gr(r,aa(r))),{chain:a,homes:o}}async function Gr({user:r,directory:e},t,n){let s=n??{kind:"Chain",group:e.group,...e.held};return e.learn((await gt(t,s,"Chain",r.timeLimitMs)).value,t.server)}function xn({
key:r},e){if(e.owner!==r.public)throw new J("NotAllowed");return e}function Zt(r,e){let{first:t,phrase:n}=r.key;if(xn(r,e).provisions.owner_key===t.public)return t;if(!n)throw new at("NeedsPhrase");return n.
recovery()}function ca({key:r},e){return r.credential&&{certificate:r.credential,signature:r.sign(e)}}function io({group:r,last:e,records:t}){if(t.length>=A.records)throw new Zf;return{version:tr,group:r,
previous:e}}async function is(r,e,t,n){let s=Zt(r.user,e).signed(E.amendment,{...io(e),change:t}),o=n?{kind:"Appoint",amendment:s,hint:n}:{kind:"Amend",value:s};return Gr(r,aa(r),o)}var Jf=2e3;async function ao(r){let{user:e,directory:t}=r,[n,s]=[e.key.certificate?.recovery,t.authority];if(!n||!s||!e.protectsOwnership||t.chain?.provisions.owner_key===n)return;let o=await Gr(r,s);
if(o.provisions.owner_key!==e.key.public)return;if((await is(r,o,{kind:"OwnerKey",value:n})).provisions.owner_key===e.key.public)throw new J("StaleChain")}async function Qf(r,{streams:[e]}){!e||!r.user.
key.certificate||(e.member.keys.recovery===null&&await r.requester.presentKey({signal:ce()}),e.member.role==="Owner"&&await ao(r))}async function Ld(r,e){r.user.key.certificate&&await dt(()=>[Qf(r,e).
catch(()=>{})],Jf,ce())}var mw={BelowFloor:"is from before you last joined, and holds no message or name of yours",Lost:"was lost when the group went on from a copy",PastHead:"is past the stream's head",Withheld:"has been pu\
rged already",NoMessage:"holds no message, name or topic",NotOwn:"was written by someone else"},el=class extends Error{position;reason;name="NotRetracted";constructor(e,t){super(`nothing was retracted\
: position ${e} ${mw[t]}`),this.position=e,this.reason=t}};async function Id(r,e,t,n){let{page:s,member:o,state:i,numbering:a}=await r.read(t,{kind:"From",start:n,count:1}),c=l=>new el(n,l);if(n<a.position(
o.floor)){let[l]=await r.own(t,a.index(n));if(!l||a.position(l[0])!==n)throw c("BelowFloor");return{kind:"Retract",position:n,salt_hash:l[1]}}if(s[0]?.position!==n)throw c(n>a.position(i.head.position)?
"PastHead":"Lost");let{entry:f}=s[0];if(!f||Ws(f))throw c("Withheld");if(f.content.kind!=="Message"&&!f.annex.covers.some(Boolean))throw c("NoMessage");if(f.author!==e)throw c("NotOwn");return{kind:"R\
etract",position:n,salt_hash:E.salt(f.salt)}}var fa=class{addHint(e){if(!Gt(e))throw new RangeError("a hint has 1 to 8 addresses, each as host:port");this.parts.directory.expect(0,[e])}learn(e){return this.parts.directory.learn(e)}async time(){let{
requester:e}=this.parts;return e.time.isKnown||await e.learnTime(ce()),e.time.guess()}async member(e,t){return(await this.members(e,[t])).get(t)??null}async create(e,t="SinceJoin"){let{user:n}=this.parts,
s={name:n.name,home:n.home?.server??null};await this.write(this.id,{kind:"Create",name:e,history:t,profile:s}).catch(async o=>{if(!(o instanceof J&&o.refusal==="NoAccess")||(await this.snapshot()).streams.
length===0)throw o}),await ao(this.parts).catch(()=>{})}async createCircle(e,t="SinceJoin"){let{entry:n}=await this.sign(He,{kind:"Create",name:e,history:t,profile:{name:"",home:null}}),s={stream:Xs(this.
id,n),entry:n},[o]=await this.submit([s]);if(typeof o=="string")throw Ft(s,o);return s.stream}async invite(e=[this.id],t={}){let{validForS:n=7*86400,uses:s=null}=t;if(e.length<1||e.length>A.entries)throw new RangeError(
`a link invites to 1 to ${A.entries} streams`);if(!(n>0&&(s??1)>0))throw new RangeError("validForS and uses must be more than 0");let o=await qt(this.parts),i={expires:Math.min(await this.time()+Math.
ceil(n),2**32-1),uses:s},c=[...new Set(e)].sort((u,h)=>+(h===this.id)-+(u===this.id)).map(u=>[u,new yt]),f=c.map(([u,h])=>this.write(u,{kind:"Invite",key:h.public,terms:i})),l=(await Promise.allSettled(
f)).filter(u=>u.status==="rejected");if(l[0])throw l.length<f.length?new gn(l[0].reason):l[0].reason;return Bd(this.parts,o,c.map(([u,h])=>[u,h.exportSeed()]))}async link(e){return Bd(this.parts,await qt(
this.parts),e)}revoke(e,t){return this.write(e,{kind:"Revoke",key:t})}pauseInvite(e,t,n){return this.write(e,{kind:"PauseInvite",key:t,is_paused:n})}rateInvite(e,t,n){return this.write(e,{kind:"RateIn\
vite",key:t,per_minute:n})}add(e,t){return this.write(e,{kind:"Offer",user:t})}accept(e){return this.write(e,{kind:"Accept"})}decline(e){return this.write(e,{kind:"Decline"})}leave(e){return this.write(
e,{kind:"Leave"})}send(e,t,n){return this.write(e,{kind:"Message",content_type:t,body:n})}async retract(e,t){return this.write(e,await Id(this,this.parts.user.key.public,e,t))}purge(e,t){return this.write(
e,{kind:"Purge",ranges:t})}kick(e,t){return this.write(e,{kind:"Kick",user:t})}ban(e,t){return this.write(e,{kind:"Ban",user:t})}unban(e,t){return this.write(e,{kind:"Unban",user:t})}setRole(e,t,n){return this.
write(e,{kind:"SetRole",user:t,role:n})}set(e,t){return this.write(e,{kind:"Set",value:t})}setName(e){return this.write(this.id,{kind:"SetName",value:e})}setHome(){return this.write(this.id,{kind:"Set\
Home",value:this.parts.user.home?.server??null})}setProfile(e){return this.write(this.id,{kind:"SetProfile",value:e})}};function Bd({user:r,directory:e},{chain:t,homes:n},s){let{group:o,current:i,last:a}=t,
f=[e.card?.value.hint??e.hints.find(({server:u})=>u===i.server)??[],r.homeHint??[],n].flat(),l=f.filter((u,h)=>f.findIndex(({server:d})=>d===u.server)===h);return _i({group:o,tenure:i.number,hints:l.slice(
0,A.hints),invites:s,last:a,web:e.card?.value.web??null})}var la={alone:1e4,relayed:6e5};function gw({purpose:r,is_relayed:e,answered_ago:t},{standing:n,failing_for:s}){let{alone:o,relayed:i}=la;return n==="Home"||n==="Authority"||r==="Upkeep"&&(t??1/0)<i?null:
r==="FirstCheck"?o:r==="Check"?Math.min(Math.max(s??i,o),i):e?n==="Former"?null:i:o}function Cd(r,e){let[t,n]=[gw(r,e),e.asked_ago??1/0];return t===null||n<t/2?"No":n<t?"Soon":r.is_relayed&&["FirstChe\
ck","Check"].includes(r.purpose)?"One":"Now"}function Hd(r,e){let t=e-r*1e3;return Math.abs(t)<la.alone?Math.max(t,0):null}function Nd({witness:r,time:e,record:t,path:n,signature:s},o){let i=(c,f)=>E.vouchNode(c<f?[c,f]:[f,c]),a=n.reduce(i,E.vouchLeaf(t));return o.has(t)?[r,E.vouch({witness:r,time:e,root:a}),s]:null}var ua=class{last=null;set(e){this.last={time:e,steadyMs:performance.now(),wallMs:Date.now()}}get isKnown(){let{last:e}=this;return e!==null&&Math.abs(Date.now()-e.wallMs-(performance.now()-e.steadyMs))<
1e4}guess(){let{last:e}=this;return e?Math.floor(e.time+(performance.now()-e.steadyMs)/1e3):ha()}};function ha(){return Math.min(Math.max(Math.floor(Date.now()/1e3),0),2**31)}var ww=1e3,Ud=["Soon","One","Now"],yw=1e4,Pd={least:30,most:3600},Dd=T({first:L,last:L});function Fd({first:r,last:e}){return Math.min(Math.max(e-r,Pd.least),Pd.most)}function xw(r,e){return{first:r?Math.
max(r.first,e-2*Fd(r)):e,last:e}}function bw(r){let e=ha()-r.last;return e>=0&&e<Fd(r)}var co=class{steadyMs;wallMs;constructor(e=0){[this.steadyMs,this.wallMs]=[performance.now()-e,Date.now()-e]}get elapsedMs(){
return Math.max(performance.now()-this.steadyMs,Math.abs(Date.now()-this.wallMs))}},da=class{user;directory;hasTakenVouch=!1;asked=new WeakMap;answered=null;constructor(e,t){this.user=e,this.directory=
t}wanted(e,t){let{card:n,held:s}=this.directory,i=(this.user.vouches?this.sourcesDue(e,t,Ud):[]).map(({server:a})=>a).slice(0,ti);return e==="Direct"?{witnesses:i,held:[s.known,n?.value.serial??0n]}:i.
length>0?{witnesses:i,held:null}:null}askAhead(e,t){this.user.vouches||this.ask(e,t)}async takeStaples(e,t,n,s){let{directory:o}=this;try{s.chain&&t==="Direct"&&o.learn(s.chain,e.server)}catch{}let{chain:i}=o;
if(!i||!this.user.vouches)return;let a=this.sourcesDue(t,n,Ud).flatMap(c=>{let f=s.vouches.find(({witness:h})=>h===c.server),l=f?Hd(f.time,Date.now()):null;if(!f||l===null||l>=(this.asked.get(c)?.at.elapsedMs??
1/0))return[];let u=Nd(f,i);return u?[{source:c,ageMs:l,claim:u}]:[]});if(!(a.length===0||!await Ei(a.map(({claim:c})=>c)))){for(let{source:c,ageMs:f}of a)this.heard(c,f);this.hasTakenVouch=!0}}async wait(e,t,n,s){
this.ask(e,t);let o=this.directory.sourceLinks().flatMap(c=>{let f=this.asked.get(c);return f?.awaited?[{server:c.server,asked:f}]:[]});o.length>0&&await Vn(Promise.all(o.map(({asked:c})=>c.awaited)),
Math.min(ww,n/2),s);let[{silences:i},a]=[this.directory,ha()];for(let{server:c,asked:f}of o.filter(({asked:l})=>l.awaited))f.awaited=null,i.set(c,xw(i.get(c),a));this.answered=new co}heard(e,t){this.asked.
set(e,{at:new co(t),isSilent:!1,failingSince:null,awaited:null}),this.directory.silences.delete(e.server)}sourcesDue(e,t,n){let{directory:s}=this,[o,i]=[s.usable,this.user.home?.server??null],a=e==="H\
ome"&&s.isRelay(i),c={purpose:t,is_relayed:a,answered_ago:this.answered?.elapsedMs??null},f=l=>l===i?"Home":l===o?.current.server?"Authority":o?.tenures.some(u=>u.server===l)?"Former":"Other";return[...new Set(
s.sourceLinks())].filter(l=>{let u=this.asked.get(l),h=u?.failingSince?u.failingSince.elapsedMs-u.at.elapsedMs:null,d=u?.at.elapsedMs??null;return n.includes(Cd(c,{standing:f(l.server),asked_ago:d,failing_for:h}))})}ask(e,t){
if(!this.directory.usable)return;let n=this.sourcesDue(e,t,["One"]),s=n.splice(Math.floor(Math.random()*n.length),1);for(let o of[...this.sourcesDue(e,t,["Now"]),...s])this.question(o)}question(e){let{
directory:t}=this,[n,s]=[this.asked.get(e),t.silences.get(e.server)],o={at:new co,isSilent:!0,failingSince:n?.failingSince??null,awaited:null},a=jt(c=>t.ask(e,{...c,isErrand:!1,isUrgent:!0}),yw,ce(),e).
then(({outcome:c})=>{[o.isSilent,o.awaited]=[c==="Silent",null],o.failingSince=c==="Answered"?null:o.failingSince??o.at,c==="Answered"&&t.silences.delete(e.server),e.server!==t.chain?.current.server&&
e.disconnect()});!n?.isSilent&&!(s&&bw(s))&&(o.awaited=a),this.asked.set(e,o)}};var jd=5,qd={group:S,chain:Kt,hints:R(ze)},$d={...qd,heads:R(so),receipts:R(so),cursors:R(ge(S,dd))},Kd={...$d,isResumed:We,left:R(ge(S,P))},zd={...Kd,own:R(S),statements:R(ae(rr)),unused:L,silences:R(
ge(_,Dd))},Vd=T({...zd,losses:Md}),vw=T(zd),Wd={numberings:[],aside:[],own:[]},kw=T(Kd),Ew=T($d),Sw=T({...qd,heads:R(Ur),cursors:R(ge(S,P))});function fo({heads:r,receipts:e,own:t,statements:n}){let s=new Map(
n.flatMap(a=>Xt(a).map(({id:c})=>[`${a.value.tenure} ${c}`,a]))),o=new Set(t),i=a=>({...a,isOwn:o.has(a.id),statement:s.get(`${a.tenure} ${a.id}`)});return{heads:r.map(i),receipts:e.map(i)}}function Gd(r){
return zn.encode(ie(ge(lt,Vd),[jd,{...r,unused:0}]))}function rl(r){try{let e=zn.decode(r.trim());if(e[0]===jd)return Ze(Vd,e.subarray(1));if(e[0]===4)return{...Ze(vw,e.subarray(1)),losses:Wd};if(e[0]===
3)return tl(Ze(kw,e.subarray(1)));if(e[0]===2){let t=Ze(Ew,e.subarray(1));return tl({...t,isResumed:t.cursors.length>0,left:[]})}if(e[0]===1){let t=Ze(Sw,e.subarray(1)),n=t.chain.records.filter(({kind:i})=>i===
"Handoff").length,s=t.heads.map(i=>({...i,tenure:n})),o=t.cursors.map(([i,a])=>[i,Ar(a)]);return tl({...t,heads:s,receipts:[],cursors:o,isResumed:o.length>0,left:[]})}}catch{}throw new RangeError("thi\
s is not a saved group, or it is from another version")}function tl(r){return{...r,own:r.receipts.map(({id:e})=>e),statements:[],silences:[],losses:Wd}}var Xd=72,Aw=A.deadlineS-60;function Yd({homeHint:r},e){let t=[...r?[r]:[],...e.filter(({server:n})=>n!==r?.server)];return{heads:[],homes:t.slice(0,A.mandateHomes),statements:[]}}async function Zd(r,e,t){
let{requester:n,reader:s,directory:o}=r,{value:i,hangUp:a}=await n.ask({kind:"Heads"},rs,{signal:ce()});a();let{heads:c,receipts:f}=fo(s.saved()),l=f.toSorted((p,b)=>(b.statement?.value.time??0)-(p.statement?.
value.time??0)),u=[...c,...l].filter(p=>p.tenure===t&&p.id!==He),[h,d]=[[],new Set],m=A.mandateHeads*Xd;for(let{stream:p,statement:b}of[{stream:o.group,statement:i.answer.statement},...u]){if(b?.value.
tenure!==t||d.has(p))continue;let[y,{length:x}]=[Ow(b.value,n.time.guess()),ie(ae(rr),b)];if(!(!y.includes(p)||x>m)){m-=x;for(let k of y)d.add(k);if(h.push(b)===A.mandateStatements)break}}let g=new Set(
h.flatMap(Xt).map(({id:p})=>p));return{...e,statements:h,heads:u.filter(({id:p})=>!g.has(p)).slice(0,m/Xd)}}function Ow({heads:r,verdicts:e,request:t,tenure:n,time:s},o){let i=t?r.map(({stream:c})=>({
stream:c,time:s})):[],a=e.flatMap(c=>c.kind==="Committed"&&c.value.tenure===n?[c.value]:[]);return[...i,...a].filter(c=>o<=c.time+Aw).map(({stream:c})=>c)}var pa=5e3,Mw=1024;async function lo(r,e,t){try{return await t()}catch(n){if(n instanceof ne&&await sl(r,e))return t();throw n}}async function sl(r,e){let t=r.directory.chain?.current;return t?.server===
e.server&&ep(r,t.number,e,ce())}async function Jd(r,e,t,n){do await ir(pa,n);while(!await ep(r,e,t,n))}async function Qd(r,e,t){return(await nl(r,Yt(r,t),e,null,ce()))?.kind==="Parcel"}async function ep(r,e,t,n){
let{user:s,directory:o}=r,i=o.chain?.tenures[e-1]?.server;if(!i)return!1;let a=s.cards.get(i)?.value,c=[...a?[{...a.hint,web:a.web}]:[],...o.savedHints],f=null;for(let l=0;l<Mw;l++){let u=await nl(r,Yt(
r,t),e,f,n);if(u?.kind==="Chain")return o.learn(u.value,t.server).tenures[e]?.server===t.server;if(u?.kind!=="Parcel")break;let h=await nl(r,s.links.to(i,c),e-1,u.value,n);if(h?.kind!=="Parcel")break;
f=h.value}return!1}async function nl(r,e,t,n,s){let o=await ur(r),i={server:e.server,group:o.group,tenure:t,parcel:n},a={kind:"Deliver",value:Zt(r.user,o).signed(E.delivery,i)};return(await dt(f=>[e.call(
a,{signal:f}).catch(()=>null)],r.user.timeLimitMs+pa,s))?.first??null}function xe(r,e){return r<<e|r>>>32-e}function ol(r,e,t,n,s){let o=Yc(r,e,!1);if(e&&(Fr(o,t)||Fr(o,n)))throw new RangeError("output overlapping key or nonce is not supported");if(e&&s&&Fr(o,s))throw new RangeError("output overlapping AAD \
is not supported");return o}var tp=4194304,At=1/4194304,Tw=1/4294967296;function rp(r,e){let t=0;for(let o=0;o<5;o++){let i=r[e+o]+t;t=Math.floor(i*At),r[e+o]=i-t*tp}let n=r[e+5]+t;t=Math.floor(n/1048576),r[e+5]=n-t*1048576;let s=r[e]+t*5;t=Math.floor(s*At),r[e]=s-t*tp;for(let o=1;o<
5;o++){let i=r[e+o]+t;t=i>>>22,r[e+o]=i&4194303}n=r[e+5]+t,t=n>>>20,r[e+5]=n&1048575,s=r[e]+t*5,t=s>>>22,r[e]=s&4194303,r[e+1]+=t}function Rw(r){let e=r[6],t=r[7],n=r[8],s=r[9],o=r[10],i=r[11],a=20*t,
c=20*n,f=20*s,l=20*o,u=20*i;r[12]=e*e+t*u+n*l+s*f+o*c+i*a,r[13]=e*t+t*e+n*u+s*l+o*f+i*c,r[14]=e*n+t*t+n*e+s*u+o*l+i*f,r[15]=e*s+t*n+n*t+s*e+o*u+i*l,r[16]=e*o+t*s+n*n+s*t+o*e+i*u,r[17]=e*i+t*o+n*s+s*n+
o*t+i*e,rp(r,12)}function il(r,e,t){let n=r[0],s=r[1],o=r[2],i=r[3],a=r[4],c=r[5],f=r[6],l=r[7],u=r[8],h=r[9],d=r[10],m=r[11],g=r[12],p=r[13],b=r[14],y=r[15],x=r[16],k=r[17],M=20*l,v=20*u,D=20*h,N=20*
d,X=20*m,z=20*p,V=20*b,Y=20*y,Z=20*x,K=20*k;for(let W=0;W<t;W+=8){let O=e[W],B=e[W+1],H=e[W+2],G=e[W+3],Q=e[W+4],oe=e[W+5],se=e[W+6],Ee=e[W+7];n+=O&4194303,s+=(O>>>22|B<<10)&4194303,o+=(B>>>12|H<<20)&
4194303,i+=H>>>2&4194303,a+=(H>>>24|G<<8)&4194303,c+=G>>>14|262144;let Be=Q&4194303,Ge=(Q>>>22|oe<<10)&4194303,Ce=(oe>>>12|se<<20)&4194303,$e=se>>>2&4194303,st=(se>>>24|Ee<<8)&4194303,Ye=Ee>>>14|262144,
Ot=n*g+s*K+o*Z+i*Y+a*V+c*z+Be*f+Ge*X+Ce*N+$e*D+st*v+Ye*M,pr=n*p+s*g+o*K+i*Z+a*Y+c*V+Be*l+Ge*f+Ce*X+$e*N+st*D+Ye*v,Ir=n*b+s*p+o*g+i*K+a*Z+c*Y+Be*u+Ge*l+Ce*f+$e*X+st*N+Ye*D,en=n*y+s*b+o*p+i*g+a*K+c*Z+Be*
h+Ge*u+Ce*l+$e*f+st*X+Ye*N,An=n*x+s*y+o*b+i*p+a*g+c*K+Be*d+Ge*h+Ce*u+$e*l+st*f+Ye*X,On=n*k+s*x+o*y+i*b+a*p+c*g+Be*m+Ge*d+Ce*h+$e*u+st*l+Ye*f,Mn=Ot*At|0,Tn=pr*At|0,Rn=Ir*At|0,_n=en*At|0,dc=An*At|0,pc=On*
At|0,ko=(Ot&4194303)+pc*20,Eo=(pr&4194303)+Mn,So=(Ir&4194303)+Tn,tn=(en&4194303)+Rn,be=(An&4194303)+_n,ve=(On&4194303)+dc;n=(ko&4194303)+(ve>>>22)*20,s=(Eo&4194303)+(ko>>>22),o=(So&4194303)+(Eo>>>22),
i=(tn&4194303)+(So>>>22),a=(be&4194303)+(tn>>>22),c=(ve&4194303)+(be>>>22)}r[0]=n,r[1]=s,r[2]=o,r[3]=i,r[4]=a,r[5]=c}function ma(r,e,t,n,s,o=262144){let i=r[6],a=r[7],c=r[8],f=r[9],l=r[10],u=r[11],h=20*
a,d=20*c,m=20*f,g=20*l,p=20*u,b=r[0]+(e&4194303),y=r[1]+((e>>>22|t<<10)&4194303),x=r[2]+((t>>>12|n<<20)&4194303),k=r[3]+(n>>>2&4194303),M=r[4]+((n>>>24|s<<8)&4194303),v=r[5]+(s>>>14|o),D=b*i+y*p+x*g+k*
m+M*d+v*h,N=b*a+y*i+x*p+k*g+M*m+v*d,X=b*c+y*a+x*i+k*p+M*g+v*m,z=b*f+y*c+x*a+k*i+M*p+v*g,V=b*l+y*f+x*c+k*a+M*i+v*p,Y=b*u+y*l+x*f+k*c+M*a+v*i,Z=D*At|0,K=N*At|0,W=X*At|0,O=z*At|0,B=V*At|0,H=Y*At|0,G=(D&4194303)+
H*20,Q=(N&4194303)+Z,oe=(X&4194303)+K,se=(z&4194303)+W,Ee=(V&4194303)+O,Be=(Y&4194303)+B;r[0]=(G&4194303)+(Be>>>22)*20,r[1]=(Q&4194303)+(G>>>22),r[2]=(oe&4194303)+(Q>>>22),r[3]=(se&4194303)+(oe>>>22),
r[4]=(Ee&4194303)+(se>>>22),r[5]=(Be&4194303)+(Ee>>>22)}function al(r,e,t,n,s,o){e&=268435455,t&=268435452,n&=268435452,s&=268435452,r.fill(0,0,6),r[6]=e&4194303,r[7]=(e>>>22|t<<10)&4194303,r[8]=(t>>>
12|n<<20)&4194303,r[9]=n>>>2&4194303,r[10]=(n>>>24|s<<8)&4194303,r[11]=s>>>14,o&&Rw(r)}function np(r,e,t,n){rp(r,0);let s=r[0],o=r[1],i=r[2],a=r[3],c=r[4],f=r[5],l=s+5,u=l>>>22;l&=4194303;let h=o+u;u=
h>>>22,h&=4194303;let d=i+u;u=d>>>22,d&=4194303;let m=a+u;u=m>>>22,m&=4194303;let g=c+u;u=g>>>22,g&=4194303;let p=f+u;u=p>>>20,p&=1048575;let b=-u,y=~b;s=s&y|l&b,o=o&y|h&b,i=i&y|d&b,a=a&y|m&b,c=c&y|g&
b,f=f&y|p&b;let x=0;for(let k=0;k<4;k++){x=(k===0?(s|o<<22)>>>0:k===1?(o>>>10|i<<12)>>>0:k===2?(i>>>20|a<<2|c<<24)>>>0:(c>>>8|f<<14)>>>0)+e[k]+Math.floor(x*Tw);let v=x|0;t[n+k*4]=v,t[n+k*4+1]=v>>>8,t[n+
k*4+2]=v>>>16,t[n+k*4+3]=v>>>24}}function uo(r,e,t,n,s,o=20){let i=r[0],a=r[1],c=r[2],f=r[3],l=e[0],u=e[1],h=e[2],d=e[3],m=e[4],g=e[5],p=e[6],b=e[7],y=s,x=t[0],k=t[1],M=t[2],v=i,D=a,N=c,X=f,z=l,V=u,Y=h,Z=d,K=m,W=g,O=p,B=b,H=y,G=x,Q=k,
oe=M;for(let Ee=0;Ee<o;Ee+=2)v=v+z|0,H=xe(H^v,16),K=K+H|0,z=xe(z^K,12),v=v+z|0,H=xe(H^v,8),K=K+H|0,z=xe(z^K,7),D=D+V|0,G=xe(G^D,16),W=W+G|0,V=xe(V^W,12),D=D+V|0,G=xe(G^D,8),W=W+G|0,V=xe(V^W,7),N=N+Y|0,
Q=xe(Q^N,16),O=O+Q|0,Y=xe(Y^O,12),N=N+Y|0,Q=xe(Q^N,8),O=O+Q|0,Y=xe(Y^O,7),X=X+Z|0,oe=xe(oe^X,16),B=B+oe|0,Z=xe(Z^B,12),X=X+Z|0,oe=xe(oe^X,8),B=B+oe|0,Z=xe(Z^B,7),v=v+V|0,oe=xe(oe^v,16),O=O+oe|0,V=xe(V^
O,12),v=v+V|0,oe=xe(oe^v,8),O=O+oe|0,V=xe(V^O,7),D=D+Y|0,H=xe(H^D,16),B=B+H|0,Y=xe(Y^B,12),D=D+Y|0,H=xe(H^D,8),B=B+H|0,Y=xe(Y^B,7),N=N+Z|0,G=xe(G^N,16),K=K+G|0,Z=xe(Z^K,12),N=N+Z|0,G=xe(G^N,8),K=K+G|0,
Z=xe(Z^K,7),X=X+z|0,Q=xe(Q^X,16),W=W+Q|0,z=xe(z^W,12),X=X+z|0,Q=xe(Q^X,8),W=W+Q|0,z=xe(z^W,7);let se=0;n[se++]=i+v|0,n[se++]=a+D|0,n[se++]=c+N|0,n[se++]=f+X|0,n[se++]=l+z|0,n[se++]=u+V|0,n[se++]=h+Y|0,
n[se++]=d+Z|0,n[se++]=m+K|0,n[se++]=g+W|0,n[se++]=p+O|0,n[se++]=b+B|0,n[se++]=y+H|0,n[se++]=x+G|0,n[se++]=k+Q|0,n[se++]=M+oe|0}var Mr=Uint32Array.of(1634760805,857760878,2036477234,1797285236),vt=new Uint32Array(8),Jt=new Uint32Array(3),Xr=new Uint32Array(4),_w=Xr.subarray(1),Yr=new Uint8Array(64),Ue=new Uint32Array(Yr.buffer),
hp=new Uint8Array(4096),sp=new Int32Array(hp.buffer),Tr=new Float64Array(18),bn=new Uint32Array(4),cl=new Uint8Array(16);function nt(r,e){return r[e]|r[e+1]<<8|r[e+2]<<16|r[e+3]<<24}var Lw=4294967294*64;function op(r){if(r>Lw)throw new Error("arx: counter overflow")}function ip(r,e,t){r.length!==32&&ht(r,32,"arx key");for(let n=0;n<
8;n++)vt[n]=nt(r,n*4);if(t){if(e.length!==24)throw new Error("arx: extended nonce must be 24 bytes");for(let n=0;n<4;n++)Xr[n]=nt(e,n*4);uo(Mr,vt,_w,Ue,Xr[0]),vt[0]=Ue[0]-Mr[0]|0,vt[1]=Ue[1]-Mr[1]|0,vt[2]=
Ue[2]-Mr[2]|0,vt[3]=Ue[3]-Mr[3]|0,vt[4]=Ue[12]-Xr[0]|0,vt[5]=Ue[13]-Xr[1]|0,vt[6]=Ue[14]-Xr[2]|0,vt[7]=Ue[15]-Xr[3]|0,Jt[0]=0,Jt[1]=nt(e,16),Jt[2]=nt(e,20)}else{if(e.length!==12)throw new Error("arx: \
nonce must be 12 or 16 bytes");Jt[0]=nt(e,0),Jt[1]=nt(e,4),Jt[2]=nt(e,8)}}function ap(r,e){let t=r.length,n=t-t%64,s=1;if(n>0)if(nr&&((r.byteOffset|e.byteOffset)&3)===0){let i=Ts(r),a=Ts(e),c=n/4;for(let f=0;f<
c;f+=16,s++){uo(Mr,vt,Jt,Ue,s);for(let l=0;l<16;l++)a[f+l]=i[f+l]^Ue[l]}}else for(let i=0;i<n;i+=64,s++){uo(Mr,vt,Jt,Ue,s),nr||_s(Ue);for(let a=0;a<64;a++)e[i+a]=r[i+a]^Yr[a]}let o=t-n;if(o>0){uo(Mr,vt,
Jt,Ue,s),nr||_s(Ue);for(let i=0;i<o;i++)e[n+i]=r[n+i]^Yr[i]}}function cp(r){let e=r.length,t=0;if(e>=128&&nr){let o=e-e%32;if((r.byteOffset&3)===0)il(Tr,new Int32Array(r.buffer,r.byteOffset,o/4),o/4),
t=o;else{for(;t<o;){let i=Math.min(4096,o-t);hp.set(r.subarray(t,t+i)),il(Tr,sp,i>>>2),t+=i}sp.fill(0)}}let n=e-e%16;for(;t<n;t+=16)ma(Tr,nt(r,t),nt(r,t+4),nt(r,t+8),nt(r,t+12));let s=e-n;if(s>0){Ue.fill(
0,0,4);for(let o=0;o<s;o++)Yr[o]=r[n+o];ma(Tr,nt(Yr,0),nt(Yr,4),nt(Yr,8),nt(Yr,12))}}function fp(r,e,t,n,s){let o=e?e.length:0,i=nr&&(r.length>=128||o>=128);if(s){for(let a=0;a<4;a++)bn[a]=nt(s,16+a*4)>>>
0;al(Tr,nt(s,0),nt(s,4),nt(s,8),nt(s,12),i)}else uo(Mr,vt,Jt,Ue,0),bn[0]=Ue[4],bn[1]=Ue[5],bn[2]=Ue[6],bn[3]=Ue[7],al(Tr,Ue[0]|0,Ue[1]|0,Ue[2]|0,Ue[3]|0,i);o>0&&cp(e),r.length>0&&cp(r),ma(Tr,o|0,Math.
floor(o/4294967296)|0,r.length|0,Math.floor(r.length/4294967296)|0),np(Tr,bn,t,n)}function lp(r){vt.fill(0),Jt.fill(0),Xr.fill(0),Ue.fill(0),Tr.fill(0),bn.fill(0),r&&cl.fill(0)}function up(r){return r===
void 0?void 0:ht(r,void 0,"AAD").subarray(0,r.length)}function Iw(r){return(e,t,n,...s)=>(Ls(s,!0),{encrypt(o,i){let a=up(n),c=o.length;op(c);let f=ol(c+16,i,e,t,a),l=f.subarray(0,c);try{ip(e,t,r);let u=o;
return i&&Fr(o,l)&&o.byteOffset<l.byteOffset&&(l.set(o),u=l),ap(u,l),fp(l,a,f,c),f}finally{lp(!1)}},decrypt(o,i){let a=up(n),c=o.length-16;op(c);let f=ol(c,i,e,t),l=o.subarray(0,c),u=o.subarray(c);try{
if(ip(e,t,r),fp(l,a,cl,0),!oi(u,cl))throw new Error("invalid tag");let h=l;return i&&Fr(l,f)&&l.byteOffset<f.byteOffset&&(f.set(l),h=f),ap(h,f),f}finally{lp(!0)}}})}var dp=ii({blockSize:64,nonceLength:12,tagLength:16,withAAD:!0},Iw(!1));var Bw="00".repeat(64),Cw=ge(S,R(je));function wa(r){return{...r,entries:r.entries.slice(0,1)}}var ga=class{to;#e;#t;constructor(e,t=new yt){this.to=e,this.#e=t.public;try{let n=un.utils.toMontgomerySecret(
Pe(t.exportSeed()));this.#t=Ke(oh.getSharedSecret(n,un.utils.toMontgomery(Pe(e))))}catch{this.#t=null}}seal(e){if(!this.#t)return wa(e);let t=e.entries.slice(1).map(({entry:c})=>c.signature),n=e.entries.
map((c,f)=>f?{...c,entry:{...c.entry,signature:Bw}}:c),s=ie(Cw,[E.submit({...e,entries:n}),t]),o=E.parcelKey({use:"parcel",shared:this.#t,receiver:this.to,salt:e.nonce}),a=dp(Pe(o),new Uint8Array(12)).
encrypt(Mt(ie(L,s.length),s));return{...e,entries:n,sealed:{from:this.#e,parcel:{salt:e.nonce,bytes:a}}}}};function pp(r,{recovery:e,appointment:t,number:n,key:s,signature:o}){return[[r,E.appointment([r,e]),t],[e,E.certificate({user:r,number:n,key:s}),o]]}function mp({author:r,content:e,annex:{signer:t},signature:n},s,o){
let i=t.kind==="Certified"?t.value:null,a=[...i?pp(r,i):[],...e.kind==="Certify"?pp(e.user,e.certificate):[]],c=f=>!o.has(f.join())&&o.add(f.join());return[[i?.key??r,s,n],...a.filter(c)]}var Hw={ReadOnly:"read_only",SlowS:"slow_s",NoCircles:"no_circles",Guarded:"guarded",Heir:"heir",Closed:"closed"};function ya(r,e){let{content:t,version:n}=e;if(t.kind==="Create")return{...r,guarded:n>=
ut};if(t.kind==="Set"&&t.value.kind==="Rule"){let{kind:o,value:i}=t.value.value;return{...r,[Hw[o]]:i}}return r.heir&&(t.kind==="PassOwnership"||Yn(e)===r.heir)?{...r,heir:null}:r}function Nw(r){if(r.
kind!=="Set")return["Message","Create","Join","SetName","SetProfile","Invite","Offer","Accept"].includes(r.kind);let{kind:e,value:t}=r.value;return e==="Name"||e==="Topic"||e==="Key"&&t!==null}function fl(r){
return r.kind!=="Purge"?r.kind==="Set"&&r.value.kind==="RetentionS":r.ranges.reduce((e,{start:t,end:n})=>e+we(n)-we(t),0n)>A.purgePositions}function xa(r){return r.kind!=="Set"?r.kind==="SetRole"||r.kind===
"PassOwnership":r.value.kind==="Rule"&&["Guarded","Heir","Closed"].includes(r.value.value.kind)}function gp(r,e,t){return r.closed&&Nw(e)?"GroupClosed":r.read_only&&t==="Member"&&e.kind==="Message"?"R\
eadOnly":r.guarded&&t!=="Owner"&&fl(e)?"Guarded":null}var ba=r=>[`Owner ${r}`,`Moderator ${r}`];function va({author:r,content:e}){return e.kind==="Expire"?`Retention ${e.retention_s}`:fl(e)?`Eraser ${r}`:xa(e)?`Owner ${r}`:e.kind==="Purge"||e.kind==="Set"?
`Moderator ${r}`:null}function wp(r,e){if(!e?.startsWith("Eraser"))return r.has(e);let t=n=>r.has(e.replace("Eraser",n));return t("Owner")||t("Moderator")&&r.has("Unguarded")}function yp({author:r,content:e}){
if(e.kind==="Create")return e.history==="Full"?ba(r):[...ba(r),"Floor"];if(e.kind==="PassOwnership")return ba(e.user);if(e.kind==="SetRole")return e.role==="Moderator"?[`Moderator ${e.user}`]:[];let t=e.
kind==="Set"?e.value:null;return t?.kind==="RetentionS"&&t.value!==null?[`Retention ${t.value}`]:t?.kind==="Rule"?t.value.kind==="Guarded"&&!t.value.value?["Unguarded"]:[]:Ys(e)?["Floor"]:[]}function Uw(r,{
joined:e,joined_at:t}){return yp(r).includes("Floor")&&$h(r)<e&&r.deadline<=t+A.deadlineS}function xp(r,e,t,n,s){let[{group:o,records:i,tenures:a},c]=[r,e!==r.group],f=i[0]?.kind==="Genesis"?i[0].charter.
value:null,l=Wh(c?e:f?.salt??""),h=(!c||l!==null||t?.floor===0n?n:[]).flatMap(({entry:p})=>p?.content.kind==="Purge"||p?.content.kind==="Expire"?[va(p)]:[]);if(t?.floor&&l==="Full"&&w(s.some(p=>Uw(p,t)),
"Warrant"),h.length===0&&s.length===0)return;let d=i.flatMap(p=>p.kind==="Owner"?[p.change.value.owner]:[]),m=new Set(c||!f?[]:[f.owner,...d].flatMap(ba));l===null&&m.add("Unguarded");let g=new Set(a.
map(({key:p})=>p));for(let p of s){let[{author:b,content:y},x]=[p,yp(p)],k=()=>c?Xs(o,p)===e:b===f?.owner,M=y.kind==="PassOwnership"&&c&&g.has(b);w(x.length>0&&(y.kind==="Create"?k():M||wp(m,va(p))),"\
Warrant");for(let v of x)m.add(v)}w(h.every(p=>wp(m,p)),"Warrant")}function ka({stream:r,index:e,id:t}){return{stream:r,position:e,id:t}}function*ll(r,e){for(let t=0;t<e&&r.left>0;t++){let n=r.left>=2?r.number(2):Number.POSITIVE_INFINITY;if(n>r.left)return yield null;
yield r.take(n)}}function bp(r){return r.kind!=="Withheld"&&r.changes[0]?.kind==="Settings"}function ul({entry:r},e){w(r?.content.kind!=="Expire"||r.content.retention_s===e.retention_s,"Entry")}var Zr=class{chain;signed=[];isOwedASlot=!1;constructor(e){
this.chain=e}skip(e,t,n){w(n!=="Full"&&!this.isOwedASlot,"Skipped");let s=id(e,t);this.isOwedASlot=t.last.kind==="Id",w(s.stream===e.stream,"Head"),w(s.tenure===e.tenure,"Tenure");let o=s.messages===e.
messages||n==="Heads"&&s.messages>e.messages;return w(o&&s.roots.settings===e.roots.settings,"Skipped"),s}link(e,t,n=A.slots){return this.linkEach(e,[...ll(new It(t),n+1)],n)}linkEach(e,t,n){w(t.length>=
1&&t.length<=n,"Range");let s=e,o=t.map(i=>{w(i,"Malformed");let a=Ze(iu,i);w(!(this.isOwedASlot&&bp(a)),"Skipped"),this.isOwedASlot=!1;let c=ad(s,a),{header:f}=c,[l,u]=[this.chain.tenures[s.tenure],this.
chain.tenures[f.tenure]];s=c.tip,w(l&&u,"Tenure");let[{stream:h,position:d},m,g]=[f,s.previous,s.roots.settings],p=a.kind!=="Withheld"&&a.changes.some(({kind:k})=>k==="Roster"),b=f.class!=="Message"&&
f.class!=="Purge"&&!bp(a),y={stream:h,position:De(u,d),index:d,id:m,header:f,settingsRoot:g,isSkippable:b,changesRoster:p};if(a.kind==="Withheld")return{...y,entry:null,purge:De(u,0n)+a.purge};let{content:x}=a.
entry;if(x.kind==="Loss"){let k=u.copied!==null&&u.number>l.number;w(k&&x.first_lost===De(l,d),"Tenure")}return this.checkEntry(a.entry,f),{...y,entry:a.entry,purge:a.kind==="Full"?null:De(u,0n)+a.purge}});
return this.signed.push(...o),{tip:s,commits:o}}checkEntry(e,t){let{content:n}=e,{group:s,tenures:o}=this.chain;if(w(e.version>=Cr&&e.version<=Bn,"Malformed"),w(Vh(s,e,t),"Entry"),n.kind==="Loss"&&n.owner&&
w(t.stream===s&&n.owner.user===o[t.tenure]?.owner,"Entry"),w(!Zs(n)||e.author===o[t.tenure]?.key,"Author"),n.kind!=="Seal")return;let i=o[t.tenure+1];w(n.position===t.position&&n.previous===t.previous,
"Seal"),w(!i||n.server===i.server&&i.copied===null,"Seal")}walk(e,{span:t,skips:n}){let[s,o]=[[],new It(t.slots)],i=sd(this.chain.group,e,t.opening);for(let c of ll(new It(n),1/0)){w(c,"Malformed");let f=Ze(
$c,c),l=Math.min(Number(f.positions.start-i.tree.size),A.slots+1),u=this.linkEach(i,[...ll(o,l)],A.slots-s.length);s.push(...u.commits),i=this.skip(u.tip,f,"Messages")}let a=this.link(i,o.take(o.left),
A.slots-s.length);return{tip:a.tip,commits:[...s,...a.commits],lastRun:i}}span(e,t,n=new Uint8Array){let{tip:s,commits:o}=this.walk(e.stream,{span:t,skips:n});return w(e.tree.descendsFrom(s.tree,t.closing),
"Head"),o}single(e,t){let[n,...s]=this.span(e,t);return w(n&&s.length===0,"Shape"),n}justify(e,t,n,s){w(n.purges.length<=s.length,"Shape");let o=n.purges.map(i=>this.single(e,i));hl(s,o);for(let i of o)
i.settingsRoot===e.roots.settings&&ul(i,t);return o}warrant(e,t,n,s){xp(this.chain,e,t,n,s);for(let o of s)this.signed.push({stream:e,entry:o})}async finish(){let{group:e}=this.chain,t=new Set,n=this.
signed.flatMap(({stream:s,entry:o})=>o?mp(o,vr(e,s,o),t):[]);return w(await Ei(n),"Author"),Xh}};function hl(r,e=[]){let t=new Map([...r,...e].map(n=>[n.index,n]));for(let n of r){if(n.purge===null)continue;
let s=t.get(n.purge-(n.position-n.index));w(s&&kp(s,n),"Withheld")}}function vp(r){let e=r.filter(({header:t})=>t.class==="Purge");return r.map(t=>{let n=t.entry&&e.find(s=>Ea(s,t));return n?{...t,entry:null,
purge:n.position}:t})}function vn({entry:r},e){return r?.content.kind==="Add"?r.content.user===e?r.author:null:r?.content.kind==="Loss"?r.content.owner?.is_admitted&&r.content.owner.user===e?r.author:
null:r?.author===e&&["Create","Join","Accept"].includes(r.content.kind)?e:null}function Ea(r,e){return e.header.class==="Message"&&kp(r,e)}function kp(r,e){let{entry:t}=r,{position:n,header:s}=e;if(!t||
r.stream!==e.stream||r.index<=e.index)return!1;let{content:o}=t;switch(o.kind){case"Retract":return o.position===n&&E.author([t.author,o.salt_hash])===s.author;case"Purge":return o.ranges.some(({start:i,
end:a})=>i<=n&&n<a);case"Expire":return s.class!=="Message"?!1:n<o.before&&Math.min(s.time+o.retention_s,2**32-1)<=r.header.time;default:return!1}}function Ep(r,e,{head:t,known:n,page:s}){let o=s&&Pw(r,e,s),i=t??o;return i?[n&&{start:n.header.position,before:n.peaks,ids:[bt(n.header).id],closing:n.closing},o].flatMap(c=>c?[{...c,header:i.header,
peaks:i.peaks}]:[]):[]}function Pw(r,e,t){try{let{commits:n,lastRun:s}=new Zr(r).walk(e,t),[o,i]=[s.tree.size,n.at(-1)?.header],a=n.filter(({index:u})=>u>=o).map(({id:u})=>u),c=u=>u.peaks.map(({hash:h})=>h),
[f,l]=[c(s.tree),c(Sp(s.tree,a.slice(0,-1)))];return i?{header:i,peaks:l,start:o,before:f,ids:a,closing:t.span.closing}:null}catch(n){if(n instanceof _e)return null;throw n}}function Sp(r,e){return e.
reduce((t,n)=>t.push(n),r)}function Ap({header:r,peaks:e,start:t,before:n,ids:s,closing:o}){let[i,a]=[fr.EMPTY.fill(r.position,e),fr.EMPTY.fill(t,n)];return!a||i?.root()!==r.tree?!1:i.push(bt(r).id).descendsFrom(
Sp(a,s),o)}function Sa({header:r,start:e,ids:t},{stream:n,position:s,id:o}){return n===r.stream&&(t[Number(s-e)]??o)!==o}function Op(r){let e=Ze(Dr,r),t=Zn.verify(e.group,e.records);if(e.kind==="Branches"){let{group:u,records:h,current:d}=t,[m,g]=[e.first,e.second].map(p=>t.followedBy([p])?.last);return w(m&&g,"Signatur\
e"),w(m!==g&&e.first.kind!=="Loss"&&e.second.kind!=="Loss","NoConflict"),{stream:u,position:BigInt(h.length),tenures:[d.number,d.number]}}if(e.kind==="Fork"||e.kind==="OtherPast"){let[u,h]=[Yi(t,e.first),
Yi(t,e.second)],d=e.kind==="Fork"?Dw(u,h):Fw(u,h,e.past),[m,g]=[t.tenures[u.value.tenure],t.tenures[h.value.tenure]];return w(d&&m&&m.loss===g?.loss,"NoConflict"),{stream:d.stream,position:De(m,d.position),
tenures:[u.value.tenure,h.value.tenure]}}let n=Yi(t,e.statement),{tenure:s}=n.value,{stream:o,entry:i}=e.seal,a=i.content;w(a.kind==="Seal","NoConflict");let c=vr(t.group,o,i);w(i.author===t.tenures[s]?.
key&&Et(i.author,c,i.signature),"Signature");let f=Xt(n).find(u=>u.stream===o&&u.position>a.position);w(f,"NoConflict");let l=De(t.tenures[s]??t.current,f.position);return{stream:o,position:l,tenures:[
s,s]}}function Dw(r,e){let t=Xt(e);return Xt(r).find(({stream:n,position:s,id:o})=>t.some(i=>i.stream===n&&i.position===s&&i.id!==o))}function Fw(r,e,t){let n=bt(t.header),s=e.value.heads.some(o=>lr(o,
n))&&Ap(t);return Xt(r).find(o=>s&&Sa(t,o))}var jw=4096,Aa=class{first;latest;wasSet=!1;lie;constructor(e,t){this.first=e,this.latest=e,this.lie=t}set(e){this.latest=e,this.wasSet=!0}claim(e){e!==void 0&&(w(this.latest===void 0||this.latest===e,
this.lie),this.latest=e,this.wasSet||(this.first=e))}};function Mp({entry:r,settingsRoot:e}){if(!(r?.content.kind!=="Set"||r.content.value.kind!=="History"))return{isFull:r.content.value.value==="Full",
rootAfter:e}}function Tp(r,e){return r&&e?e.isFull===(r===e.rootAfter):void 0}var Oa=class{tenure=0;edges=new Map;check(e,{state:{tip:t,settings:n},member:{floor:s,joined:o},page:i}){let[a,c]=[i[0],i.
at(-1)];if(!a||!c)return;this.tenure!==e.current.number&&this.edges.clear(),this.tenure=e.current.number;let[f,l]=[this.edges.get(a.header.previous),this.edges.get(c.id)],u=new Aa(f?.retentionS,"Entry"),
h=new Aa(f?.isFull,"Membership"),d=f?.root;for(let g of i){let[p,b]=[g.entry?.content,Mp(g)];if(p?.kind==="Create")for(let x of[u,h])x.set(void 0);h.claim(Tp(d,b)),b&&h.set(b.isFull),p?.kind==="Set"&&
p.value.kind==="RetentionS"&&u.set(p.value.value),p?.kind==="Expire"&&u.claim(p.retention_s),d=g.settingsRoot,d===t.roots.settings&&(u.claim(n.retention_s),h.claim(n.full_since!==null)),g.index===o&&o>
0n&&h.claim(s<o);let y=this.edges.get(g.id);u.claim(y?.retentionS),h.claim(y?.isFull),h.claim(Tp(d,y?.next))}this.edges.size>=jw&&this.edges.clear();let m=Mp(a);this.edges.set(a.header.previous,{...f,
retentionS:u.first,isFull:h.first,next:m}),this.edges.set(c.id,{...l,retentionS:u.latest,isFull:h.latest,root:d})}};var dl=A.slots,pl=class{last=null;users=new Set;check({header:e,entry:t,position:n,id:s},o){let{last:i,users:a}=this;if(i&&n<=i.position||((i?.id!==e.previous||e.class==="Seal"||a.size===dl)&&a.clear(),
this.last={position:n,id:s},!t))return;let[{author:c,content:f},l]=[t,Yn(t)],u=va(t)!==null&&!(f.kind==="Set"&&f.value.kind==="Key");w(!(u&&a.has(c)&&c!==o),"Entry"),f.kind==="SetRole"&&f.role==="Memb\
er"?a.add(f.user):f.kind==="SetRole"||f.kind==="PassOwnership"?a.delete(f.user):f.kind==="Loss"?a.clear():l&&a.add(l)}},hr=class{entries=new Map;rights=new Map;deposed=new Map;settings=new Oa;check(e,t){
for(let n of t){this.checkOnce(e,n),this.checkRight(e,n);let s=this.deposed.get(n.stream)??new pl;this.deposed.set(n.stream,s),s.check(n,e.tenures[n.header.tenure]?.key)}}checkPage(e,t){this.check(e,t.
page),this.settings.check(e,t)}leave(e){this.rights.delete(e),this.deposed.delete(e)}checkOnce(e,{header:t,entry:n,position:s}){if(t.tenure!==e.current.number||n&&Zs(n.content))return;let o=`${t.tenure}\
 ${t.entry} ${t.author}`;w((this.entries.get(o)??s)===s,"Entry"),this.entries.set(o,s),this.entries.size>dl&&this.entries.delete(this.entries.keys().next().value)}checkRight(e,{header:t,entry:n,stream:s,
id:o}){t.position===0n&&!this.rights.has(s)&&this.rights.set(s,{last:t.previous,roles:new Map,retentionS:null,rules:Cc});let i=this.rights.get(s);if(i?.last===t.previous){if(n){let[a]=e.records,c=s===
e.group&&a?.kind==="Genesis"?a.charter.value.owner:void 0,f=n.author===e.tenures[t.tenure]?.key;w(qw(i,n,c)||f&&$w(i,n),"Entry"),zw(i,n)}i.last=o,i.roles.size>dl&&this.rights.delete(s)}}};function qw({
roles:r,retentionS:e,rules:t},{author:n,content:s},o=n){return s.kind==="Create"?n===o:s.kind==="Expire"?s.retention_s===e:gp(t,s,r.get(n)??"Member")?!1:xa(s)?r.get(n)==="Owner":!Kw(s)||r.has(n)}function $w({
roles:r,rules:e},{content:t}){if(t.kind!=="PassOwnership")return!1;let n=e.heir?e.heir===t.user:r.size===0||r.has(t.user);return![...r.values()].includes("Owner")&&n}function Kw(r){return r.kind==="Se\
t"?r.value.kind!=="Key":["Add","Offer","Kick","Ban","Unban","Invite","Revoke","Purge","PauseInvite","RateInvite"].includes(r.kind)}function zw(r,e){let[{roles:t},{author:n,content:s},o]=[r,e,Yn(e)];if(r.
rules=ya(r.rules,e),o&&t.delete(o),s.kind==="Create"&&t.set(n,"Owner"),s.kind==="SetRole"&&s.role==="Member"?t.delete(s.user):s.kind==="SetRole"&&t.set(s.user,s.role),s.kind==="PassOwnership"&&t.has(n)&&
t.set(n,"Moderator"),s.kind==="PassOwnership"&&t.set(s.user,"Owner"),s.kind==="Loss"&&s.owner){for(let i of t.keys())t.set(i,"Moderator");t.set(s.owner.user,"Owner")}s.kind==="Set"&&s.value.kind==="Re\
tentionS"&&(r.retentionS=s.value.value)}var Vw=4096,Ma=class{receipts=new na;disputed=new Map;hindsight=new hr;proof=null;heads=new Map;record(e,t,n=[]){let{tenure:s}=t.value;for(let o of Xt(t))this.note(e,o,s,t);for(let o of n)this.note(e,
ka(o),s,null);for(let o of this.heads.keys()){if(this.heads.size<=Vw)break;this.heads.delete(o)}}receive(e){let{tenure:t,verdicts:n}=e.value;for(let s of n)s.kind==="Committed"&&this.receipts.receive(
s.value,{...bt(s.value),tenure:t,isOwn:!0,statement:e})}beyondSeal({group:e,records:t},n,{stream:s,position:o,entry:i}){let a=n.statement??this.heads.get(`${s} ${n.position}`)?.statement;return!a||!i||
n.stream!==s||n.position<=o?null:ie(Dr,{kind:"BeyondSeal",group:e,records:t,statement:a,seal:{stream:s,entry:i}})}keepProof(e,t,n){if(n.kind!=="Snapshot")return;let[{group:s,records:o},i]=[e,n.statement],
a=i.value.heads.flatMap(({stream:c},f)=>{let[l,u]=[n.streams[f],[t.get(c)??[],this.receipts.of(c)].flat()];return(l?Ep(e,c,l):[]).flatMap(h=>u.flatMap(d=>d.statement&&Sa(h,d)?[{first:d.statement,past:h}]:
[]))});for(let{first:c,past:f}of a.sort((l,u)=>u.first.value.tenure-l.first.value.tenure)){let l=ie(Dr,{kind:"OtherPast",group:s,records:o,first:c,second:i,past:f});try{this.proof={evidence:l,tenures:Op(
l).tenures};return}catch(u){if(!(u instanceof _e))throw u}}}clear(){this.hindsight=new hr;for(let e of[this.heads,this.disputed,this.receipts])e.clear()}forget(e,t){this.hindsight=new hr,this.receipts.
remove(e,n=>n.tenure===t);for(let[n,{signer:s}]of this.heads)n.startsWith(e)&&s===t&&this.heads.delete(n)}note({group:e,records:t},n,s,o){let{stream:i,position:a,id:c}=n;if(this.disputed.has(i))return;
let f=`${i} ${a}`,l=this.heads.get(f),u=l?.statement,h=m=>new Ie(m&&o?ie(Dr,{kind:"Fork",group:e,records:t,first:m,second:o}):null);if(l&&l.id!==c)throw h(u);let d=this.receipts.of(i).find(m=>m.position===
a&&m.id!==c);if(d)throw h(d.statement);u||this.heads.set(f,{id:c,signer:s,statement:o})}};var Rp=120,_p=2;function as(r){return r==="DeadlinePassed"||r==="DeadlineTooFar"}var Ta=class r{user;directory;router;sealer;ledger=new Ma;losses=new oa;time=new ua;constructor(e,t,n){this.user=e,this.
directory=t,this.router=n}get chain(){return this.directory.chain}get breaks(){return this.directory.breaks}blank(){return new r(this.user,this.directory,this.router)}get userKey(){return this.user.key.
public}get timeLimitMs(){return this.user.timeLimitMs}get restsOnVouches(){return this.router.corroboration.hasTakenVouch&&!this.router.isRelayed}deadline(){return this.time.guess()+Rp}isStale({entry:e}){
return e.deadline<this.time.guess()+Rp/2}async ask(e,t,n){let s=typeof e=="function"?e:()=>e,{kind:o}=s(),i=["Open","Heads","Homes","HandOff"].includes(o)?"live":"history";for(let a=0;;){let c=await this.
exchange(i,n,h=>{let{ask:d,request:m}=this.sign(s(),h,this.deadline());return{request:m,async verify(g,p){if(p.kind!=="Verdicts"||p.value.value.verdicts[0]?.kind!=="Refused"){let x=await t(g,d,p);return{
statement:x.statement,value:x}}let{statement:b,verdict:y}=Zi(g,d,p);if(w(y.kind==="Refused","Shape"),y.value==="WrongHome")throw new J(y.value);return{statement:b,refusal:Pr(y.value)}}}}),{answer:f,chain:l}=c.
value,u=l.current.record===this.directory.chain?.current.record;if(u&&"value"in f)return{...c,value:{...c.value,answer:f.value}};if(c.hangUp(),u&&"refusal"in f&&(!as(f.refusal)||++a>_p))throw new J(f.
refusal)}}async submit(e,t,n=!1){return(await this.verdictsOn(e,t,n)).results}async turnFor(e,t){return Wo((await this.verdictsOn([e],t,!1)).statement.value.verdicts[0])}seal(e){let t=this.directory.chain?.
current.key;return!t||e.entries.length<2?wa(e):(this.sealer?.to!==t&&(this.sealer=new ga(t)),this.sealer.seal(e))}async verdictsOn(e,t,n){let{value:s,hangUp:o}=await this.exchange("live",t,f=>{let l=this.
homeToBring(e,f),u={...this.address(f),nonce:Vt(16),entries:e,home:l,sealed:null},h=d=>n&&d.kind==="Verdicts"&&d.value.value.verdicts.length===1;return{request:{kind:"Submit",value:n&&this.directory.isRelay(
f)?this.seal(u):u},verify:(d,m)=>fd(d,h(m)?wa(u):u,m)}});o();let{answer:i,chain:a,breaks:c}=s;c===this.breaks&&this.ledger.receive(i.statement);for(let[f,l]of i.statement.value.verdicts.entries()){let[
u,h]=[e[f],l.kind==="Committed"?l.value:null],d=h&&a.tenures[h.tenure];d&&u?.entry.author===this.userKey&&this.losses.noteOwn(d.record,De(d,h.position),h.time,u)}return i}async presentKey(e){for(let t=0;;t++){
let{value:n,hangUp:s}=await this.exchange("live",e,a=>{let{ask:c,request:f}=this.sign({kind:"Heads"},a,this.deadline(),this.user.key.certificate),l=u=>u.kind==="Verdicts"&&u.value.value.verdicts.length>
0;return{request:f,verify:(u,h)=>(l(h)?Zi:rs)(u,c,h)}});s();let[o]=n.answer.statement.value.verdicts,i=o?.kind==="Refused"?Pr(o.value):null;if(!i||i==="WrongHome"||i==="WrongKey")return{later:jc(o,"Wr\
ongKey"),mayRead:!i};if(!as(i)||t===_p)throw new J(i)}}askTime(e,t){return this.attempt(this.timeQuestion(e),e,t)}async learnTime(e){(await this.exchange("live",{signal:e},t=>this.timeQuestion(t))).hangUp()}timeQuestion(e){
let{ask:t,request:n}=this.sign({kind:"Open",joins:[],wants:[],tail:null,home:null},e,0);return{request:n,verify:(s,o)=>Zi(s,t,o)}}sign(e,t,n,s=this.user.key.credential){let{key:o}=this.user,i=e.kind===
"Open"?{...e,home:this.homeToBring(e.joins,t)}:e,a=Vt(16),c=E.nonce(a).slice(0,32),f={...this.address(t),nonce:c,user:o.public,via:t,expires:n,operation:i,certificate:s};return{ask:f,request:{kind:"As\
k",ask:o.signed(E.ask,f),secret:a}}}homeToBring(e,t){let{homeHint:n}=this.user;return!t&&e.some(({entry:s})=>zh(s.content)===n?.server)?n:null}address(e){let{group:t,tenure:n,chain:s}=this.directory;return{
group:t,tenure:n,record:e?null:s?.tenures[n]?.record??null}}async exchange(e,t,n){let s=await this.router.exchange(e,t,(c,f)=>this.attempt(n(c),c,f));this.directory.isKnownAtHome||=s.isViaHome;let{answer:o,
chain:i,breaks:a}=s.value;try{a===this.breaks&&this.ledger.record(i,o.statement)}catch(c){throw s.hangUp(),c}return this.time.set(o.statement.value.time),s}attempt({request:e,verify:t},n,s){let{directory:o}=this,
{tenure:i,chain:a,breaks:c}=o,f=async d=>{let m=ra(d);m.kind==="Chain"&&o.learn(m.value,a?.current.server);let g=m.kind==="Verdicts"?m.value:"statement"in m?m.statement:null;if(o.tenure>i&&(g?.value.tenure??
i)<o.tenure||c!==o.breaks)return null;let p=o.usable;if(m.kind==="Chain"&&p&&p.current.record!==a?.current.record)return null;if(!p||m.kind==="Chain")throw new ar;return{answer:await t(p,m),chain:p,breaks:c}};
if(!n)return{request:e.kind==="Ask"?{kind:"Ask",value:e.ask}:e,accept:f};let l=a&&!o.isKnownAtHome&&a.records.length<=A.handedRecords,u=Math.min(Math.max(s,0),2**32-1),h=l?o.known:null;return{request:{
kind:"ViaHome",lookup:o.lookup(n),request:e,time_left_ms:u,chain:h},accept:f}}};var Ww={Declined:"the target server declined the group",Stalled:"the target server could not be reached, or stalled",CopyFailed:"the target server's copy did not verify",Incompatible:"the target serve\
r speaks another wire version than the group's authority",NoRoom:"the target server has no room for the group",Clocks:"the servers' clocks rule it out"},kn=class extends Error{outcome;name="HandoffFai\
led";constructor(e){super(`the handoff was abandoned: ${Ww[e.kind]}; check with the target's operator and order it again`),this.outcome=e}},ml=class extends Error{name="HandoffUnknown";constructor(e){
super("the handoff may or may not go on; order it again, or see who governs",{cause:e})}};async function _a(r,e,t){let{chain:n,homes:s}=await lo(r,e,()=>qt(r)),o=n.current.server===e.server&&t!=="NewT\
enure",i=n.current;if(o)await gl(r,n,e);else{let a=Yd(r.user,s),c=t==="MoveDespiteLoss"?a:await Zd(r,a,n.current.number);i=await new Ra(r,n,e).carryOut(c)}r.directory.expect(0,[e]);try{return await lo(
r,e,()=>r.requester.learnTime(ce())),i}catch(a){throw o||a instanceof Ie?a:new gn(a)}finally{await Gw(r,s)}}async function gl(r,e,t){await new Ra(r,e,t,He).ask(null,ce())}var Ra=class{parts;chain;target;tenure;order;constructor(e,t,n,s=n.
server){this.parts=e,this.chain=t,this.target=n,this.tenure=t.tenures.length,this.order=Zt(e.user,t).signed(E.order,{...io(t),tenure:this.tenure,server:s})}async carryOut(e){let t=await this.attempt(e).
catch(s=>s),n=this.parts.directory.chain?.tenures[this.tenure];if(n?.server!==this.target.server)throw t??new J("StaleChain");if(n.copied!==null)throw new J("StaleChain");return n}async ask(e,t){let[{
directory:n,requester:s},{order:o,target:i}]=[this.parts,this],a=()=>{if(n.tenure>=this.tenure)throw new J("StaleChain");return{kind:"HandOff",order:o,target:i,attempt:e}},{value:c,hangUp:f}=await s.ask(
a,_d,{signal:t,kind:"Direct"});f();let{verdict:l}=c.answer;if(l.kind==="Handoff")throw new kn(l.value);return l.value}async attempt(e){let{parts:t,chain:n,target:s,tenure:o}=this,i=await this.ask(null,
ce());if(s.server===n.current.server)return this.outcomeOf(i,ce());let a=await this.mandate(i,e);a||t.directory.expect(0,[s]);try{return await dt(f=>[this.outcomeOf(i,f),Jd(t,o,s,f)],1/0,ce())}catch(c){
if(t.directory.tenure>=o||!Lp(c))throw c;if(!a)await this.mandate(i,null);else if(c instanceof kn&&c.outcome.kind==="Declined"){if(rt(a,"Full"))throw new kn({kind:"NoRoom"});if(!(a instanceof Ve))throw new kn(
{kind:"Stalled"})}throw c}}mandate(e,t){let{parts:n,chain:s,target:o}=this,i={server:o.server,group:s.group,records:s.records,attempt:e,terms:t},a=Zt(n.user,s).signed(E.mandate,i);return gt(Yt(n,o),{kind:"\
Mandate",value:a},"Done",n.user.timeLimitMs).then(()=>null,c=>c)}async outcomeOf(e,t){for(;;)try{await this.ask(e,t).catch(n=>{if(n instanceof ne)return this.ask(null,t);throw n})}catch(n){if(Lp(n)||n instanceof
Ie)throw n;if(!(n instanceof ne&&await Qd(this.parts,this.tenure,this.target)))throw new ml(n)}}};function Lp(r){return r instanceof kn||r instanceof J&&!as(r.refusal)}async function Gw(r,e){let[{user:t,
directory:n},s]=[r,await ur(r)];if(s.owner!==t.key.public)return;let o=[...n.sourceLinks(),...e.map(c=>Yt(r,c)),...t.home?[t.home]:[]],i=new Map(o.map(c=>[c.server,c]));i.delete(s.current.server);let a=[
...i].map(([c,f])=>{let l=Zt(t,s).signed(E.endorsement,{server:c,group:s.group,chain:n.known});return jt(({signal:u})=>f.call({kind:"Endorse",value:l},{signal:u}),pa,ce())});await Promise.all(a)}async function La(r,e){e&&r.directory.expect(0,[e]);try{return await(e?lo(r,e,()=>wl(r)):wl(r))}catch{let t=e?Yt(r,e):aa(r);return ho(r,t,await Gr(r,t).catch(()=>ur(r)))}}async function ho(r,e,t,n=t){
let{user:s,directory:o}=r,i=Zt(s,t).signed(E.lossOrder,Xw(t,e.server,n)),[a,c]=[{skipped:0,records:t.records,card:null},ca(s,E.lossOrder(i.value))],f={kind:"Reopen",chain:a,order:i,cosignature:c},{value:l}=await gt(
e,f,"Chain",s.timeLimitMs).catch(d=>{throw rt(d,"Stopped")?new mt:d}),u=t.rival(l)?.chain;if(u&&t.contest(u)!=="Wins"&&!i.value.overrules)return ho(r,e,t,u);let h=o.learn(l,e.server);if(h.last===t.last)
throw new Ve({kind:"NotAllowed"});return h.current.copied!==null&&!t.has(h.current.record)?wl(r):ho(r,e,h)}function Xw(r,e,t){let n=r.hashes.findIndex((i,a)=>i!==(t.hashes[a]??i)),s={version:tr,group:r.
group,after:r.lastStrong,server:e,overrules:null};if(n<0)return s;let o=ie(R(pt),r.records.slice(n));return{...s,after:t.lastStrong,overrules:{shared:n,records:o,owner:r.owner,...r.provisions}}}async function wl(r){
return await r.requester.learnTime(ce()),(await ur(r)).current}async function Ip(r,e){let t=xn(r.user,(await qt(r)).chain);if(t.provisions.has_standing_order===e)return;if((await is(r,t,{kind:"Standin\
gOrder",value:e})).provisions.has_standing_order!==e)throw new J("StaleChain")}async function Cp(r,e){let[{user:t,directory:n},{chain:s,homes:o},i]=[r,await qt(r),e?.server??null],a=!e||`${o[0]?.addresses}`==`${e.addresses}`;if(xn(t,s).provisions.standby===i&&a)return;let c=await is(
r,s,{kind:"Standby",value:i},e);if(c.last===s.last&&(n.card&&await gl(r,s,n.card.value.hint),e))throw new Ve({kind:"NotAllowed"});if(c.provisions.standby!==i)throw new J("StaleChain");e&&n.expect(0,[e])}
async function Hp(r){let{user:e}=r,{group:t,records:n,provisions:s}=xn(e,await ur(r));if(!s.standby)return null;let o=await Up(r,s.standby),i={skipped:0,records:n,card:null},a=e.key.first.signed(E.endorsement,
{server:o.server,group:t,chain:i}),c={kind:"Lag",word:a,cosignature:ca(e,E.endorsement(a.value))};return{server:o,lagS:(await gt(Yt(r,o),c,"Lag",e.timeLimitMs)).value}}async function Np(r,e){let{user:t,
directory:n}=r,s=e??await Up(r,Bp(await ur(r)));n.expect(0,[s]);let[o,i]=[Yt(r,s),n.chain],a=i?.owner===t.key.public&&Bp(i)===s.server,c=xn(t,a?i:await Gr(r,o));if(c.provisions.standby===s.server)return ho(
r,o,c);if(c.current.server===s.server)return La(r,s);throw new J("NoSuchTarget")}function Bp({provisions:r,current:e,records:t}){let s=t.flatMap(o=>o.kind==="Amendment"?[o.amendment.value.change]:[]).
some(({kind:o,value:i})=>o==="Standby"&&i===e.server);return r.standby??(e.copied!==null&&s?e.server:null)}async function Up(r,e){if(!e)throw new J("NoSuchTarget");let t=s=>s.server===e,n=r.directory.
hints.find(t)??(await qt(r)).homes.find(t);if(!n)throw new J("StaleChain");return n}var Ia=class extends fa{handOff(e){return _a(this.parts,e,"NewTenure")}moveTo(e){return _a(this.parts,e,"Move")}moveDespiteLoss(e){return _a(this.parts,e,"MoveDespiteLoss")}finishHandoff(e){return sl(
this.parts,e)}async passOwnership(e,t){let n=e===this.id?(await qt(this.parts)).chain:null,s=n&&Zt(this.parts.user,n).signed(E.ownerChange,{...io(n),owner:t});return this.write(e,{kind:"PassOwnership",
user:t,record:s})}protectOwnership(){return ao(this.parts)}setStandby(e){return Cp(this.parts,e)}standby(){return Hp(this.parts)}rescue(e){return Np(this.parts,e)}reopen(e){return La(this.parts,e)}setStandingOrder(e){
return Ip(this.parts,e)}};var Ba="ff".repeat(32);function po(r){return BigInt(`0x${r}`)}function Pp(r){return r===Ba?null:(po(r)+1n).toString(16).padStart(64,"0")}function En(r,e,t,n,s=o=>o){let i=(Array.isArray(n)?n.map(h=>({
first:h,last:h})):[n]).map(({first:h,last:d})=>[po(h),po(d)]),a=(h,d,m)=>h.filter(([g,p])=>d<=p&&m>=g),c=E.mapLeaf(r),f=[],l=0;function u(h,d,m){let g=e[l++];if(!g)return null;let p=a(m,h,d);switch(g.
kind){case"Empty":return He;case"Pruned":return p.length>0?null:g.value;case"Leaf":{let b=po(E.mapPath(g.key));return b<h||b>d?null:(a(p,b,b).length>0&&f.push([g.key,g.value]),c([g.key,s(g.value)]))}case"\
Branch":{if(h===d)return null;let b=(h+d)/2n,y=u(h,b,p),x=y&&u(b+1n,d,p);return y&&x&&E.mapBranch([y,x])}}}return u(0n,po(Ba),i)===t&&l===e.length?f:null}function Dp(r,e,t,n){let{operation:s}=e;w(n.kind==="Listing"&&s.kind==="List","Shape");let o=Er(r,E.ask(e),n.statement),{heads:i}=o.value,{header:a,roots:c,through:f,rows:l}=n,u=bt(a);w(i.length===1&&
lr(u,i[0])&&u.stream===s.stream,"Head"),w(E.state(c)===a.state,"Link.Roots"),w(l.kind===t,"Shape");let h={first:s.from,last:f},d=l.kind==="Roster"?Yw(En(Hr,l.value,c.roster,h,Gs)):l.kind==="Bans"?En(P,
l.value,c.bans,h):En(Po,l.value,c.invites,h);return w(d,"Rows"),w(d.length>0||f===Ba,"Range"),{statement:o,head:u,rows:d,next:Pp(f)}}function Yw(r){return r?.every(([,e])=>zr(e.naming))?r:null}function Fp(r,e,t){let[{operation:n},{statement:s,verdict:o}]=[e,Wr(r,e,t)];w(n.kind==="Offers"&&o?.kind==="Offers","Shape");let i=o.value,a=({circle:c,name:f},l)=>c>(i[l-1]?.circle??n.after)&&et(f,A.
streamNameBytes);return w(i.every(a),"Shape"),{statement:s,offers:i,next:i[A.offers-1]?.circle??null}}function jp(r,e,t){w(t.kind==="Verdicts","Shape");let n=Er(r,E.ask(e),t.value),{heads:s,verdicts:o}=n.value,[{operation:i},[a]]=[e,o];w(s.length===0&&o.length===1,"Shape"),w(i.kind==="Seal"&&a?.kind===
"Seal","Shape");let[{stream:c,tenure:f},l]=[i,a.value];return l?(w(l.content.kind==="Seal"&&l.author===r.tenures[f]?.key,"Seal"),w(Et(l.author,vr(r.group,c,l),l.signature),"Seal"),{statement:n,seal:{stream:c,
position:l.content.position,entry:l}}):{statement:n,seal:null}}function yl(r,e){let{members:t}=r.roots,n=r.tree.size-r.messages-t;return{head:to(r),settings:e,members:t,edits:n<0n?0n:n,tip:r}}function Ca(r){return r.kind==="Read"?r.value:r.kind==="Members"?r.want:
null}async function mo(r,e,t,n){let{operation:s}=e,o=Ca(s);w(n.kind==="Snapshot"&&(s.kind==="Open"||o),"Shape");let i=Er(r,E.ask(e),n.statement),{heads:a}=i.value,c=i.value.verdicts.at(-1),f=c?.kind===
"Pages"?c.value:null,l=i.value.verdicts.slice(0,f?-1:void 0),u=l.at(-1),h=new Map(u?.kind==="Returns"?u.value:[]);u?.kind==="Returns"&&l.pop();let d=s.kind==="Open",m=new Map((d?s.wants:o?[o]:[]).map(
v=>[v.stream,v]));w(l.length===(d?s.joins.length:0),"Shape");let g=l.map(v=>(w(v.kind==="Joined"||v.kind==="Refused","Shape"),v.kind==="Refused"?Pr(v.value):null));w(new Set(a.map(v=>v.stream)).size===
a.length&&n.streams.length===a.length,"Shape"),d?w((a[0]?.stream??r.group)===r.group,"Shape"):w(a.length===1&&a[0]?.stream===o?.stream,"Shape");let p=new Zr(r),b=0,y=n.streams.map((v,D)=>{let{tip:N,commits:X}=ey(
r,p,v,a[D]),z=m.get(N.stream);w(Fi(v.settings)===N.roots.settings&&zr(...v.settings.namings),"Settings");let V=new mn(v.settings.losses,De(r.current,0n));w(V.fits(N.tree.size),"Settings");let Y=ty(e.user,
N,v),Z=s.kind==="Members"?s.users.map(Q=>E.mapPath(Q)):null,K=Z?En(Hr,v.membership,N.roots.roster,Z,Gs):[];w(K?.every(([,Q])=>zr(Q.naming)),"Rows");let W=h.get(N.stream);w(W===void 0||Y.floor<=W&&W<Y.
joined,"Membership");let B=d&&(N.stream===r.group||(z?.known??null)!==null)?ny(r,p,N,v):null;sy(N,Y,v,t.get(N.stream));let H=X??(v.page?p.span(N,v.page.span,v.page.skips):[]),G=v.page?p.justify(N,v.settings,
v.page,H):[];new hr().checkPage(r,{state:{tip:N,settings:v.settings},member:Y,page:H});for(let Q of H)ry(r,Q,e.user,Y,v.settings),w(Q.position===V.position(Q.index),"Seal");return(v.page||b<A.pagesWeight)&&
oy(H,z?.window??kr(0),Y.floor,N.tree.size),p.warrant(N.stream,Y,[...H,...G],v.warrants),v.page&&(b+=Qw(v.page)),{tip:N,settings:v.settings,member:Y,rows:K??[],numbering:V,seal:B,page:H}});w(Zw(y.map(({
page:v})=>v))===f,"Pages");let x=await p.finish(),k=y.map(({tip:v,settings:D,member:N,rows:X,numbering:z,seal:V,page:Y})=>({state:yl(v,D),member:N,rows:X,numbering:z,firstJoined:h.get(v.stream)??N.joined,
seal:V&&x(V),page:Y.map(Z=>x(Jw(Z,z)))})),M=k.length===on;return{statement:i,refusals:g,streams:k,mayOmitCircles:M,disputed:[]}}function qp(r,e){let t=r.streams.filter(e).map(({state:n})=>n.head.stream);
return{...r,streams:r.streams.filter(n=>!e(n)),disputed:t}}function Zw(r){let e=r.map(t=>{let n=t.flatMap(({purge:o},i)=>o===null?[]:[[BigInt(i),we(o)]]),s=t.flatMap(({index:o},i)=>{let a=t[i+1]?.index??
o;return a>o+1n?[[o+1n,a]]:[]});return t[0]?{start:t[0].index,count:BigInt(t.length),withheld:n,skipped:s}:null});return e.some(Boolean)?E.pages(e):null}function Jw(r,e){return r.purge===null?r:{...r,
purge:e.position(we(r.purge))}}function Qw({span:r,skips:e,purges:t}){return[r,...t].reduce((n,{slots:s})=>n+s.length+1536,e.length)}function ey(r,e,t,n){let s=i=>{w(i&&lr(bt(i),n),"Head"),w(wn(i)===r.
current.number,"Tenure")};if(t.head){let{header:i,peaks:a,roots:c}=t.head;return s(i),{tip:qf(r.group,i,fr.EMPTY.fill(i.position,a),c)}}w(n&&t.page?.span.closing.length===0,"Head");let o=e.walk(n.stream,
t.page);return s(o.commits.at(-1)?.header),o}function ty(r,{roots:e,tree:t},{settings:n,membership:s}){let o=E.mapPath(r),i=En(Hr,s,e.roster,{first:o,last:o},Gs)?.[0]?.[1];w(i&&zr(i.naming)&&i.floor<=
i.joined&&i.joined<t.size,"Membership");let a=n.full_since;return w(a===null||a>i.joined||i.floor===a,"Membership"),i}function ry(r,e,t,n,{seal:s}){let[{index:o,header:i},a,c]=[e,e.entry?.content,r.current.
number];if(o===n.joined)w(i.time===n.joined_at&&vn(e,t),"Membership");else if(o===n.floor){let h=a?.kind==="Set"&&a.value.kind==="History"&&a.value.value;w((a?.kind==="Create"?a.history:h)==="Full","M\
embership")}let f=e.position>=De(r.current,0n),[l,u]=s===null?[f,f]:[o>s,o>=s];w(l===i.tenure>=c&&u===wn(i)>=c,"Seal")}function ny(r,e,t,{seal:n,settings:s}){let o=r.current.number;if(!n)return w(s.seal===
null&&(t.stream!==r.group||o===0||r.current.copied!==null),"Seal"),null;let i=e.single(t,n),{header:a}=i;return w(a.class==="Seal"&&wn(a)===o&&a.position===s.seal,"Seal"),i}function sy(r,e,{known:t},n){
if(!n||(w(n.position<r.tree.size,"Rollback"),n.position<e.floor||lr(to(r),n)))return;w(t&&n.position<r.tree.size-1n&&lr(bt(t.header),n),"Fork");let s=fr.EMPTY.fill(n.position,t.peaks);w(s?.root()===t.
header.tree&&r.tree.descendsFrom(s.push(n.id),t.closing),"Fork")}function oy(r,e,t,n){let{start:s,end:o}=ts(e,t,n),[i,a]=[r[0]?.index,r.at(-1)?.index];if(i===void 0||a===void 0){w(s===o,"Range");return}
w(eo(e)||a-i+1n===BigInt(r.length),"Skipped"),w(s<=i&&a<o,"Range"),w(Qs(e)?i===s:a===o-1n,"Range"),w(r.filter(({header:c})=>c.class==="Message").length<=e.count,"Range")}async function xl(r,e,t){let[{head:n},{joined:s}]=[r.state,r.member],o=m=>m.find(({index:g})=>g===s),[i,{stream:a}]=[o(r.page),n],c=i&&vn(i,e.userKey);if(c)return c;let{breaks:f}=e,l=async(m,g,p)=>{let{
statement:b,streams:y}=await mo(m,g,new Map(f===e.breaks?[[a,n]]:[]),p),x=o(y[0]?.page??[]),k=x&&vn(x,g.user);return w(k!==null,"Membership"),{statement:b,admitter:k}},u={stream:a,known:n.position,window:{
kind:"From",start:s,count:1}},{value:h,hangUp:d}=await e.ask({kind:"Read",value:u},l,{signal:t});if(d(),!h.answer.admitter)throw new J("NoAccess");return h.answer.admitter}function bl(r){return r instanceof _e&&["Rollback","Fork"].includes(r.failure)}function $p(r,e){return r instanceof ne&&cr(r.errors).some(t=>t instanceof _e&&t.failure===e)}function vl(r){return r instanceof
Ie||r instanceof ne&&cr(r.errors).some(bl)}var go=class extends Error{};async function Kp(r,{readAt:e,sealOf:t}){let{state:n,member:s,page:o}=await e(r.position);if(r.position<s.floor||o.some(({id:h})=>h===
r.id))return null;let i=async h=>(await e(h)).page.find(({index:d})=>d===h),[a,c]=[s.floor,n.head.position];for(;a<c;){let h=(a+c)/2n,d=await i(h);if(!d)return null;wn(d.header)>r.tenure?c=h:a=h+1n}if(a===
s.floor){let h=await t(r.tenure);if(!h||h.position>=s.floor)throw new go;return h}let f=await i(a);if(f?.entry?.content.kind!=="Seal"||f.header.tenure!==r.tenure||(await i(a-1n))?.id!==f.header.previous)
return null;let l={stream:f.stream,position:a,entry:f.entry};if(r.position>a)return l;let u=await i(r.position);return u&&u.id!==r.id?l:null}function zp({value:r,signature:e}){let t=Gc(r.heads).slice(0,-1),n=new Map(r.heads.map(({id:s},o)=>[s,o]));return({id:s})=>{let o=n.get(s);if(o===void 0||t.length===0)return;let i=t.map((c,f)=>c[o>>f^
1]??He),a=[...r.verdicts,{kind:"Among",index:o,siblings:i}];return{value:{...r,heads:r.heads.slice(o,o+1),verdicts:a},signature:e}}}var Ha=2*on,iy=3*Ha;function Vp(r,e){let t=r.hidden();t.sort(([o],[i])=>+(o?.stream===e)-+(i?.stream===e));let n=t.flat().filter(({isOwn:o})=>o),s=t.map(o=>o.filter(({isOwn:i})=>!i)).filter(o=>o.length>
0);for(let o of n.slice(0,-Ha))kl(r,[o]);for(let o of s.slice(0,-Ha))kl(r,o);ay(r,s.slice(-Ha))}function Wp(r,e){let t=new Map;for(let n of r.hidden().flat()){let s=n.statement;if(!(!s||s.value.heads.
length<2)){if(!t.has(s)){let o=e.tenures[s.value.tenure]?.key;t.set(s,o&&xt(o,E.statement,s)?zp(s):null)}n.statement=t.get(s)?.(n)??s}}}function ay(r,e){let t=e.reduce((n,s)=>n+s.length,0);for(let n of e.
sort((s,o)=>o.length-s.length)){let s=n.slice(0,-1),o=s.at(-1);if(t<=iy||!o)return;let i=s.reduce((c,{tenure:f})=>Math.max(c,f),0),a=r.floor(o.stream);kl(r,s),r.add({stream:o.stream,position:o.position,
id:He,tenure:i}),r.setFloor(o.stream,a),t-=s.length-1}}function kl(r,e){let t=new Set(e);e[0]&&r.remove(e[0].stream,n=>t.has(n))}var cs=class{limitMs;running=null;failure=null;constructor(e){this.limitMs=e}async untilDone(e,t,n=performance.now()){let s=!1;for(let o=e();o;o=e()){let[i,a]=[o,this.failure&&this.failure.at>=n?this.
failure:null],c=a?n+this.limitMs-performance.now():1/0,f=l=>[(this.running??this.run(i(l))).then(()=>!0)];if(c<=0||!await dt(f,c,t))throw a?.error;s=!0}return s}run(e){let t=n=>{this.running=null,n instanceof
ne?this.failure={at:performance.now(),error:n}:n===void 0&&(this.failure=null)};return this.running=e.then(()=>t(),t),e}};var cy=1e3,fy=1e3,Yp=kr(0),Gp={joins:[],tail:null,expected:[],windowOf:()=>Yp},Ua=class r{requester;cursors;heads=new Map;unasked=new Set;admitted=new Map;merged=new WeakSet;rewinds=0;tailing=!1;checks;pageSlotsMax=A.
slots;constructor(e,t=new ns){this.requester=e,this.cursors=t,this.checks=new cs(e.timeLimitMs)}saved(){let e=i=>[...i].filter(a=>this.lasts(a)),[t,n]=[e(this.heads.values()),e(this.requester.ledger.receipts.
all())],s=n.filter(({isOwn:i})=>i).map(({id:i})=>i),o=new Set([...t,...n].flatMap(({statement:i})=>i??[]));return{heads:t,receipts:n,own:s,statements:[...o]}}restore(e){let{heads:t,receipts:n}=fo(e);for(let s of t)
this.hold(s);for(let s of n)this.requester.ledger.receipts.add(s)}merge(e){let[{heads:t,receipts:n},s]=[fo(e),this.requester.ledger.receipts],o=({stream:i,position:a,tenure:c,id:f})=>{let l=this.heads.
get(i);return(!l||a>l.position&&c>=l.tenure)&&!s.of(i).some(h=>h.id===f)};for(let{stream:i,position:a}of t)s.remove(i,c=>this.merged.has(c)&&c.position<a);for(let i of[...t,...n].filter(o))this.merged.
add(i),s.add(i)}lasts({stream:e,isOwn:t=!1}){return t||!this.unasked.has(e)}has(e){return this.heads.has(e)||this.requester.ledger.receipts.of(e).length>0}hold(e,t,n=[]){let{receipts:s}=this.requester.
ledger,o=this.heads.get(e.stream),i=({id:a})=>a===e.id||a===t?.id||n.some(c=>c.id===a);s.remove(e.stream,i),!o||i(o)?this.heads.set(e.stream,e):s.add(e)}hide(e,t){let{receipts:n}=this.requester.ledger,
s=this.heads.get(e);if(s&&s.position<t&&(this.heads.delete(e),n.add(s)),n.remove(e,o=>o.position<t&&!this.lasts(o)),t===Or){for(let o of[this.unasked,this.admitted])o.delete(e);this.requester.ledger.hindsight.
leave(e)}n.setFloor(e,t)}snapshotOf({expected:e,windowOf:t,joins:n,tail:s},o){let i=[...new Set([...this.heads.keys(),...e])],a=()=>i.map(c=>this.want(c,t(c)));return this.snapshot(()=>({kind:"Open",joins:n,
wants:a(),tail:s,home:null}),o)}async open(e,t){let{disputed:n}=this.requester.ledger;for(let[s,o]=[new Set(n.keys()),this.rewinds];;)try{return await this.confirmed(e,t)}catch(i){let a=[...n.keys()].
filter(c=>!s.has(c));if(a.length===0||!vl(i)||this.rewinds>o)throw i;for(let c of a)s.add(c)}}async confirmed(e,t,n=[]){let s=await this.snapshotOf(e,t),{streams:o,statement:i}=s.value.answer;for(let a of o){
let{stream:c}=a.state.head;try{this.has(c)||await this.admit(a,i,t.signal),await this.checkReceipts(a,t.signal);let f=e.windowOf(c);Qs(f)&&await this.checkFloor(a,f,t.signal)}catch(f){if(s.hangUp(),!Na(
f)||n.includes(c))throw f;return this.confirmed(e,t,[...n,c])}}return s}async admit(e,t,n){let{head:s}=e.state;await xl(e,this.requester,n)!==this.requester.userKey&&this.unasked.add(s.stream),this.hold(
{...s,tenure:t.value.tenure,statement:t},void 0,e.page)}async probe(e){let{value:t,hangUp:n}=await this.open(Gp,{signal:e});return n(),t.answer}async read(e,t,n,s=!1){let o=[..."start"in t?[t.start]:[],
..."end"in t?[t.end]:[]];for(let i=0;i<3;i++){let a=this.requester.losses.numbering(e),c=await this.readIndexes(e,jf(t,f=>a.index(f)),n,s);if(o.every(f=>c.numbering.index(f)===a.index(f)))return c}throw new ne(
[new tt("the group's authority",new _e("Settings"))])}async readIndexes(e,t,n,s){let o=await this.readPage(e,t,n,s);return await this.checkReceipts(o,n),await this.checkFloor(o,t,n),o}async checkFloor(e,t,n){
let[{stream:s,position:o},{floor:i,joined:a}]=[e.state.head,e.member];t.kind==="MessagesBefore"&&e.page.length>0||i<=ts(t,0n,o+1n).start||this.admitted.get(s)===a||(await xl(e,this.requester,n),this.admitted.
set(s,a))}async makeRoomForReceipt(e,t,n){let{receipts:s}=this.requester.ledger,o=()=>{let i=s.floor(e);return s.within(e,i,Or).length<Sd?null:s.oldestWindow(e,i,Or)};try{return await this.readReceipts(
e,Or,o,t,n)}catch(i){if(!Na(i)&&!this.requester.ledger.disputed.has(e))throw i;return(await this.snapshotOf(Gp,{signal:t})).hangUp(),await this.readReceipts(e,Or,o,t,n),!0}}checkReceipts({state:{head:e},
member:t},n){return this.checkReceiptsIn(e.stream,t.floor,e.position,n)}async checkReceiptsIn(e,t,n,s){let{receipts:o}=this.requester.ledger,i=()=>o.oldestWindow(e,_t(o.floor(e),t),n);await this.readReceipts(
e,t,i,s)}readReceipts(e,t,n,s,o){let i=c=>async f=>{let{member:l}=await this.readPage(e,c,f);if(this.requester.ledger.receipts.within(e,t,l.floor).length>0)throw new J("NoAccess")},a=()=>{let c=n();return c&&
i(c)};return this.checks.untilDone(a,s,o)}async readPage(e,t,n,s=!1){let[o,i]=[Math.min(t.count,this.pageSlotsMax),performance.now()],a=0,c=f=>{a+=f};try{let f=()=>({kind:"Read",value:this.want(e,{...t,
count:o})}),{value:l,hangUp:u}=await this.snapshot(f,{signal:n,isGap:s,heard:c});return u(),o===this.pageSlotsMax&&performance.now()-i<this.requester.timeLimitMs/4&&(this.pageSlotsMax=Math.min(2*o,A.slots)),
l.answer.streams[0]}catch(f){let l=Math.floor(a/A.bodyBytes);if(!(f instanceof ne)||l===0||o<=1)throw f;return this.pageSlotsMax=Math.ceil(Math.min(l,o)/2),this.readPage(e,{...t,count:this.pageSlotsMax},
n,s)}}async*pages(e,t,n,s,{isGap:o=!1,ofMessages:i=!1}={}){for(let a=t,c=n;a<c;){let f={start:a,count:Math.min(Number(c-a),cy)},l=i?{kind:"MessagesFrom",...f,end:c}:{kind:"From",...f},{page:u,state:h,
numbering:d}=await this.read(e,l,s,o);c=_t(c,d.position(h.head.position+1n));let m=u.filter(({position:p})=>p<c),g=m.at(-1);if(!g)return;yield m,a=g.position+1n}}async members(e,t,n){let s=new Map;for(let o=0;o<
t.length;o+=A.namedUsers){let i=t.slice(o,o+A.namedUsers),a=()=>({kind:"Members",want:this.want(e,Yp),users:i}),{value:c,hangUp:f}=await this.snapshot(a,{signal:n});f();let l=c.answer.streams[0];await this.
checkReceipts(l,n);for(let[u,h]of l.rows)s.set(u,h)}return s}async*list(e,t,n){let s=He;for(;s!==null;){let o={kind:"List",stream:e,map:t,from:s,rows:fy},[i,{breaks:a}]=[this.heads.get(e),this.requester],
c=[...this.requester.ledger.receipts.of(e),...i?[i]:[]],f=(d,m,g)=>{let p=Dp(d,m,t,g);return a===this.requester.breaks&&Xp(c,[p.head]),p},{value:l,hangUp:u}=await this.requester.ask(o,f,{signal:n}).catch(
d=>this.yieldToSeals(d,n,e));u(),this.checkUndisputed(e);let h={...l.answer.head,tenure:l.chain.current.number,statement:l.answer.statement};h.id!==this.heads.get(e)?.id&&this.requester.ledger.receipts.
add(h),await this.checkReceiptsIn(e,h.position,h.position+1n,n),yield*l.answer.rows,s=l.answer.next}}async*offers(e){let t=He;for(;t!==null;){let{value:n,hangUp:s}=await this.requester.ask({kind:"Offe\
rs",after:t},Fp,{signal:e});s(),yield*n.answer.offers,t=n.answer.next}}want(e,t){return{stream:e,known:this.heads.get(e)?.position??null,window:t}}async yieldToSeals(e,t,n){let{chain:s,ledger:o}=this.
requester;if(!s||!vl(e))throw e;n&&this.checkUndisputed(n),$p(e,"Fork")&&await this.seekProof(t);let i=new r(this.requester.blank()),a=({stream:u,tenure:h})=>h<s.current.number&&!o.disputed.has(u),c=[
...this.heads.values(),...o.receipts.all()].filter(a);c.sort((u,h)=>Number(u.position-h.position));let f=e instanceof Ie?[e]:[];for(let u of new Set(c.map(({stream:h})=>h))){let h={readAt:m=>i.readPage(
u,{kind:"From",start:m,count:1},t),sealOf:async m=>{let{value:g,hangUp:p}=await this.requester.ask({kind:"Seal",stream:u,tenure:m},jp,{signal:t});return p(),g.answer.seal}},d=0n;try{for(let m of c.filter(
g=>g.stream===u)){d=m.position;let g=await Kp(m,h);if(!g)continue;let p=c.map(b=>b.tenure===m.tenure?o.beyondSeal(s,b,g):null);f.push(new Ie(p.find(Boolean)??null)),this.giveUp(m,_t(m.position,g.position),
i.heads.get(u));break}}catch(m){if(Na(m))continue;if(m instanceof go){u!==s.group&&o.disputed.set(u,d);continue}if(f.length===0)throw m;break}}throw n&&f.length===0&&this.checkUndisputed(n),o.proof?.tenures.
every(u=>u===s.current.number)&&f.every(u=>u===e)&&f.push(new Ie(o.proof?.evidence??null)),f.find(({evidence:u})=>u)??f[0]??e}checkUndisputed(e){if(this.requester.ledger.disputed.has(e))throw new Ie(null)}withoutDisputed(e){
let{disputed:t}=this.requester.ledger,n=qp(e,({state:s,member:o})=>o.floor<=(t.get(s.head.stream)??-1n));for(let s of t.keys())n.disputed.includes(s)||t.delete(s);for(let s of n.disputed)this.hide(s,Or);
return n}async seekProof(e){let{requester:t,heads:n}=this,s=async(o,i,a)=>{let c=await mo(o,i,new Map,a);return t.ledger.keepProof(o,n,a),c};for(let{stream:o,position:i,statement:a}of[...n.values()]){
if(t.ledger.proof)return;if(!a)continue;let c={stream:o,known:null,window:{kind:"From",start:i,count:1}};try{(await t.ask({kind:"Read",value:c},s,{signal:e})).hangUp()}catch(f){if(!Na(f))return}}}giveUp({
stream:e,tenure:t},n,s){this.heads.get(e)?.tenure===t&&this.heads.delete(e),this.requester.ledger.forget(e,t),s&&this.hold(s),this.cursors.rewind(e,this.requester.losses.numbering(e).position(n)),this.
rewinds++}crossLoss(e,t){let{ledger:n,losses:s}=this.requester;s.setAside(e,[...this.heads.values(),...n.receipts.all()]);for(let f of[this.heads,this.unasked,this.admitted,n])f.clear();let i=e.tenures.
filter(({copied:f,record:l})=>f!==null&&!t.has(l)).find(({loss:f})=>t.tenures.some(l=>l.loss===f)),{cursors:a,left:c}=this.cursors.saved();if(i)for(let[f]of[...a,...c])this.cursors.rewind(f,De(i,0n))}snapshot(e,t){
let n=e(),s=Ca(n)?.stream;return this.continuation(e,t).catch(o=>this.yieldToSeals(o,t.signal,s))}async continuation(e,t){let{ledger:n}=this.requester,{receipts:s}=n,o=({stream:x})=>!n.disputed.has(x),
i=()=>({operation:e(),held:new Map([...this.heads].filter(([,x])=>o(x))),promised:s.all().filter(o),breaks:this.requester.breaks}),{operation:a,held:c,promised:f,breaks:l}=i(),u=()=>(l!==this.requester.
breaks&&({operation:a,held:c,promised:f,breaks:l}=i()),a),h=new WeakMap,d=async(x,k,M)=>{try{let v=await mo(x,k,c,M);return Xp(f,v.statement.value.heads),h.set(v,M),v}catch(v){throw bl(v)&&n.keepProof(
x,c,M),v}},m=await this.requester.ask(u,d,t),{chain:g}=m.value,p=a.kind==="Open"?this.withoutDisputed(m.value.answer):m.value.answer,{statement:b}=p;try{let x=Ca(a);x&&this.checkUndisputed(x.stream);let k=p.
streams.flatMap(({page:M})=>M);n.record(g,b,k);for(let M of p.streams)n.hindsight.checkPage(g,M)}catch(x){throw m.hangUp(),x instanceof _e?new ne([new tt("the group's authority",x)]):(n.keepProof(g,c,
h.get(m.value.answer)),x)}let y=a.kind!=="Open"||this.hasRoomFor(b.value.heads);for(let{state:x,member:k,page:M,numbering:v}of p.streams){let{survivors:D,rewind:N}=this.requester.losses.follow(g,x.head.
stream,v);for(let z of D)s.add(z);if(N!==null&&this.cursors.rewind(x.head.stream,N),!y&&x.head.stream!==g.group&&!this.has(x.head.stream))continue;let X=c.get(x.head.stream);this.hide(x.head.stream,k.
floor),s.trees.set(x.head.stream,x.tip.tree),this.hold({...x.head,tenure:g.current.number,statement:b},X&&X.position>=k.floor?X:void 0,M)}if(a.kind==="Open"){let x=new Set(p.streams.map(({state:k})=>k.
head.stream));for(let{stream:k}of[...c.values(),...f])x.has(k)||this.hide(k,Or)}return Vp(s,g.group),Wp(s,g),{...m,value:{answer:p,chain:g,breaks:l}}}hasRoomFor(e){let t=[...this.heads.values(),...this.
requester.ledger.receipts.all(),...e];return new Set(t.map(({stream:n})=>n)).size<=on}};function Na(r){return r instanceof J&&r.refusal==="NoAccess"}function Xp(r,e){let t=new Map(e.map(({stream:n,position:s})=>[
n,s]));for(let{stream:n,position:s}of r)w(s<=(t.get(n)??s),"Rollback")}async function Zp(r,e,t){await r.snapshot();let n=r.chain&&e.find(r.chain,t);if(!n)return null;let[s="Misplaced"]=await r.submit([n.addressed]);if(s==="NotMember"||s==="Unsettled")throw Ft(n.addressed,
s);let o=typeof s=="string"?null:s;if(typeof s=="string"&&!(s==="DeadlinePassed"&&await ly(r,e,n))){if(n.addressed.entry.content.kind==="Create")throw Ft(n.addressed,s);o=await uy(r,e,n)}return o||e.dismiss(
n),o}async function ly(r,e,{position:t,addressed:n}){let s=Gn(r.id,n);try{for await(let o of r.pages(n.stream,t)){let i=o.find(({header:f})=>f.entry===s||f.time>n.entry.deadline);if(!i)continue;let{header:a}=i,
c=r.chain?.tenures[a.tenure];return!c||a.entry!==s?!1:(e.noteOwn(c.record,De(c,a.position),a.time,n),!0)}}catch(o){if(!(o instanceof J&&o.refusal==="NoAccess"))throw o}return!1}async function uy(r,e,t){
let{stream:n,entry:s}=t.addressed,o=El(e,n,s.content);if(!o)return null;let i=await r.sign(n,o),{turn:a}=i.entry.annex;if(!t.isCertain&&a!==null&&a!==qi&&a>(s.annex.turn??-1))return null;e.replace(t,i);
let[c="Misplaced"]=await r.submit([i]);if(typeof c=="string")throw Ft(i,c);return c}function El(r,e,t){let n=r.numbering(e);if(t.kind==="Retract")return n.has(t.position)?t:null;if(t.kind!=="Purge")return t;
let s=t.ranges.flatMap(o=>n.survivors(o));return s.length>0?{kind:"Purge",ranges:s}:null}var hy=r=>["Lied","Declined"].includes(`${zi(r)}`),Pa=class{router;probeErrors=[];sourceErrors=[];checkErrors=[];homeHasSpoken=null;errand=new AbortController;challenge=null;constructor(e){this.router=
e}act(e){let{router:t}=this;e.type==="Probe"?this.probe(e.limit):e.type==="Search"?this.search(e.source,e.limit):e.type==="Check"&&t.user.home?this.check(t.user.home,e.limit):e.type==="Vouch"?this.vouch():
e.type==="Cancel"?this.errand.abort():e.type==="Close"&&t.authority?.disconnect()}heed(e,t){let{directory:n,user:s}=this.router;e.kind==="Chain"&&n.learn(e.value,s.home?.server);let o=e.kind==="Status"&&
e.value.kind==="Check"&&e.value.value;return o&&o.server===n.chain?.current.server&&(this.challenge={asked:o,address:t},this.router.tell({type:"Challenged"})),e.kind==="Chain"}async pingUntilSilent(e,t){
let{directory:n}=this.router,s=o=>e.call({kind:"Chain",group:n.group,...n.held},o);for(;;){await ir(A.idleStatusRepeatMs+A.statusPeriodMs,t);let{outcome:o}=await jt(s,or(0),t);if(o==="Silent"||o==="Fa\
iled")return}}async probe(e){let{signal:t}=this.renew(),n=i=>this.time(null,i,e),{outcome:s,errors:o}=await jt(n,e,t,this.router.authority??void 0);t.aborted||(this.probeErrors=o,this.router.tell({type:"\
Probed",outcome:s}))}async check(e,t){let n=new AbortController;this.homeHasSpoken=ir(A.firstStatusMs+e.path.timeoutMs(),n.signal).catch(()=>{});let s=(a,c)=>{let f=this.heed(a,c);if(n.abort(),a.kind===
"Status"&&a.value.kind==="CutOff")throw new Error("it is cut off");return f},{outcome:o,errors:i}=await jt(a=>this.time(e,{...a,isInterim:s},t),t,ce());n.abort(),this.checkErrors=i,this.router.tell({type:"\
Checked",outcome:o})}async time(e,t,n){let s=e??this.router.authority;if(!s)throw new Error("no address to call");let{request:o,accept:i}=this.router.askTime(e?.server??null,n),{first:a}=await s.call(
o,t);if(await i(a)===null){if(e||s===this.router.authority)throw new Error("its tenure has ended");return this.time(null,t,n)}}async search(e,t){let{router:n}=this,{directory:s,user:o}=n,{signal:i}=this.
renew(),a=n.authority?.addresses.join(),c=[...s.searchLinks().filter(m=>m.addresses.join()!==a),...o.home?[o.home]:[]],[f,l]=[c[e],performance.now()],{outcome:u,errors:h}=f?await jt(m=>s.ask(f,m),t,i,
f):await Promise.resolve({outcome:"Failed",errors:[]});if(f&&u==="Answered"&&n.corroboration.heard(f,performance.now()-l),f!==o.home&&!(f?.server===n.authority?.server&&n.isDirect)&&f?.disconnect(),i.
aborted)return;this.sourceErrors=[...e>0?this.sourceErrors:[],...h];let d=e+1>=c.length;d&&!n.authority&&n.failHopeless(m=>s.usable?hy(m):!!Ff(this.sourceErrors)),n.tell({type:"Searched",outcome:u,is_last:d})}async vouch(){
let[{authority:e,user:t},n]=[this.router,this.challenge];if(!e||!t.home||!n)return;let s=t.home.at(n.address);await jt(async i=>{let{first:a}=await e.call({kind:"Attest",value:n.asked.nonce},i);a.kind===
"Attested"&&await s.call({kind:"Reached",value:a.value},i)},or(0),ce()),this.router.isDirect||e.disconnect()}renew(){return this.errand=new AbortController,this.errand}};var Da=class{router;request;terms;caller;errors={Home:[],Direct:[]};way="Home";isAnswered=!1;calls={};abort=()=>this.reject(this.terms.signal.reason);constructor(e,t,n,s){this.router=e,this.request=t,
this.terms=n,this.caller=s,n.signal.addEventListener("abort",this.abort)}send(e,t){let n=e==="Home"&&this.calls.Home?.signal.aborted===!1;this.drop("Direct",e),n&&this.terms.lane==="live"&&t?.disconnect();
let s=new AbortController;[this.calls[e],this.way]=[s,e];let{signal:o}=s;t&&this.ask(e,t,o).catch(i=>o.aborted||this.reject(i))}reopen(){this.calls[this.way]?.abort(this.way==="Home"?new Error("the ho\
me has failed a request"):new ss)}reject(e){this.isAnswered||(this.hangUp(),this.caller.reject(e))}hangUp(){this.terms.signal.removeEventListener("abort",this.abort),this.drop("Home","Direct"),this.router.
end(this.request)}drop(...e){for(let t of e)this.calls[t]?.abort()}async ask(e,t,n){let{router:s,request:o,terms:i}=this,a=i.attempt(e==="Home"?t.server:null,s.timeLeftMs(o));this.errors[e].length===0&&
(this.errors[e]=[new tt(t.addresses.join(),"no answer")]);let c=i.purpose??(i.lane==="history"||i.kind==="Reopen"?"Upkeep":"Live");s.corroboration.askAhead(e,c);let f;try{f=await t.call(a.request,{lane:i.
lane,wanted:s.corroboration.wanted(e,c),signal:n,isInterim:(h,d)=>{let m=this.heed(e,h,d);return m&&s.corroboration.askAhead(e,c),m},heard:h=>{i.heard?.(h),this.tell(e,{Heard:h})},silent:()=>{i.troubled?.(),
this.tell(e,"Silent")}})}catch(h){if(n.aborted||!(h instanceof ne))throw h;return this.fail(e,h.errors)}let{first:l,address:u}=f;l.staples&&await s.corroboration.takeStaples(t,e,c,l.staples),l.kind!==
"Problem"&&l.kind!=="Chain"&&await s.corroboration.wait(e,c,s.timeLeftMs(o),n),e==="Direct"&&await s.errands.homeHasSpoken,n.throwIfAborted(),l.kind==="Problem"&&l.value.kind==="UnknownGroup"&&t.avoid(
u);try{let h=await a.accept(l);if(n.aborted)return;h===null?this.discard(e,t,f):this.win(e,h,t,f)}catch(h){n.aborted||this.fail(e,[new tt(u,h)])}}discard(e,t,{address:n,first:s}){this.drop(e),this.terms.
lane==="live"&&s.kind==="Snapshot"&&t.disconnect([n]),this.fail(e,[new tt(n,new Error("its tenure has ended"))])}win(e,t,n,{address:s,next:o}){let{router:i}=this,a=e==="Direct"&&this.calls.Home?.signal.
aborted===!1;this.drop(e==="Home"?"Direct":"Home"),a&&i.user.home?.disconnect(),[this.isAnswered,this.way]=[!0,e],this.tell(e,"Answered"),this.caller.resolve({value:t,isViaHome:e==="Home",hangUp:()=>this.
hangUp(),next:async(c,f)=>{let h=await o(c,d=>i.errands.pingUntilSilent(n.at(s),d),d=>(f(),n.avoid(s),i.exchange("live",{signal:d,purpose:"Upkeep"},i.askTime).then(({hangUp:m})=>m(),()=>{}))).catch(d=>{
if(d instanceof ss)return{kind:"Renew"};throw d});return h?.kind==="Status"&&this.heed(e,h,s),h},end:c=>{c&&!this.calls[e]?.signal.aborted&&n.avoid(s),this.fail(e,[new tt(s,c)]),this.hangUp()}})}heed(e,t,n){
let{router:s}=this;if(e==="Direct")return!1;if(t.kind==="Status"){let o=t.value.kind!=="Waiting"&&t.value.kind!=="Idle";o&&!this.isAnswered&&this.terms.troubled?.(),o&&(this.errors.Home=[new tt(n,"it \
cannot reach the group's authority")]);let i=s.directory.usable&&!s.authority;t.value.kind==="CutOff"&&!i&&this.fail(e,this.errors.Home,"CutOff")}return s.errands.heed(t,n)}fail(e,t,n=zi(t)){this.calls[e]?.
abort(t[0]),this.errors[e]=t,this.tell(e,{Failed:n==="Unavailable"&&this.terms.isGap?{Busy:0}:n}),!this.isAnswered&&Object.values(this.calls).every(s=>s.signal.aborted)&&this.terms.troubled?.()}tell(e,t){
this.router.tell({type:"Call",request:this.request,way:e,news:t})}};var dy=1.5,Fa=class{user;directory;askTime;errands;corroboration;id;exchanges=new Map;place=null;constructor(e,t,n){this.user=e,this.directory=t,this.askTime=n,this.id=e.dispatcher.add(this),this.errands=
new Pa(this),this.corroboration=new da(e,t),t.changed=()=>this.noteChange()}get authority(){let{authority:e}=this.directory;return e?.addresses.length?e:null}get isDirect(){return[...this.exchanges.values()].
some(({way:e})=>e==="Direct")}get isAtHome(){return this.user.dispatcher.isAtHome(this.id)}get isRelayed(){return this.isAtHome&&this.directory.isRelay(this.user.home?.server??null)}exchange(e,t,n){return new Promise(
(s,o)=>{let{signal:i,isGap:a,limitMs:c=this.user.timeLimitMs*(a?dy:1)}=t,f=t.kind??(a?"Gap":"Plain");i.throwIfAborted(),this.noteChange();let l=this.user.dispatcher.hold(this);this.exchanges.set(l,new Da(
this,l,{...t,lane:e,attempt:n},{resolve:s,reject:o}));let u=Math.min(Math.max(Math.ceil(c),0),Number.MAX_SAFE_INTEGER);this.tell({type:"Begin",request:l,kind:f,limit:u})})}end(e){this.user.dispatcher.
release(e),this.exchanges.delete(e)&&this.tell({type:"End",request:e})}timeLeftMs(e){return this.user.dispatcher.timeLeftMs(this.id,e)}tell(e){this.user.dispatcher.tell(this.id,e)}act(e){let t="reques\
t"in e?this.exchanges.get(e.request):this.errands.act(e);t&&(e.type==="Send"?t.send(e.way,e.way==="Home"?this.user.home:this.authority):e.type==="Reopen"?t.reopen():t.reject(this.errorOf(t.errors)))}failHopeless(e){
for(let t of this.exchanges.values())e(t.errors.Home)&&t.reject(this.errorOf(t.errors))}noteChange(){let{authority:e,directory:t,place:n}=this,s=`${t.tenure} ${t.usable?.current.key} ${e?.addresses}`;
if(this.place={name:s,authority:e,hints:t.hints},n?.name!==s?this.tell({type:"Moved",is_located:e!==null}):n.hints!==t.hints&&this.tell({type:"Hinted"}),n?.authority?.server!==e?.server){for(let o of this.
exchanges.values())o.isAnswered&&o.way==="Direct"&&o.reopen();n?.authority?.disconnect()}}errorOf({Home:e,Direct:t}){let{checkErrors:n,probeErrors:s,sourceErrors:o}=this.errands,i=[...e,...this.directory.
usable?t.length>0?t:s:o];this.user.dispatcher.isAtHome(this.id)||i.push(...n.filter(({cause:c})=>rt(c,"NotRegistered")));let a=this.user.home?.server===this.directory.chain?.current.server;return Vi(i,
t.length>0?t:a?e:[])}};function Qp(r,e,t){let[{content:n,annex:s},o]=[e,ya(r.rules,e)],[i,[a,c]]=[s.covers[0],r.namings],[f,l]=[i?{position:t,cover:i}:null,n.kind==="Set"?n.value.kind:null],u=o===r.rules?r:{...r,rules:o};switch((n.
kind==="Create"||l==="Name")&&(u={...u,namings:[f,c]}),l==="Topic"&&(u={...u,namings:[a,f]}),a&&Hf(n,a.position)&&(u={...u,name:"",namings:[null,c]}),c&&Hf(n,c.position)&&(u={...u,topic:"",namings:[u.
namings[0],null]}),n.kind){case"Create":return Jp({...u,name:n.name},{kind:"History",value:n.history},t);case"Set":return Jp(u,n.value,t);case"Seal":return{...u,seal:t};case"Upgrade":return{...u,format:u.
format+1};case"Loss":{let h=[...u.losses,n.first_lost];return w(h.length<=A.records,"Settings"),{...u,format:Math.max(u.format,ut),seal:null,losses:h}}case"Close":return{...u,closed:n.value};default:return u}}
function Jp(r,e,t){switch(e.kind){case"Name":return{...r,name:e.value};case"Topic":return{...r,topic:e.value};case"History":return{...r,full_since:e.value==="Full"?r.full_since??t:null};case"Retention\
S":return{...r,retention_s:e.value};case"KeysOpen":return{...r,keys_open:e.value};case"Rule":return r;case"Key":{let n=new Map(r.keys);return e.value?n.set(e.name,e.value):n.delete(e.name),w(_h(n),"Se\
ttings"),{...r,keys:n}}}}async function em(r,e,t,n){w(n.kind==="Tail","Shape");let{heads:s,request:o,tenure:i}=n.statement.value,a=s[0]&&t.get(s[0].stream);w(a,"Shape");let c=Xi(r,n.statement);w(o===null,"OtherRequest");let f=new Zr(
r),l=[],{tip:u,settings:h}=a,d=u.tenure;for(let p of n.steps){if(p.kind==="Slots"){let b=f.link(u,p.value,A.slots-l.length);for(let y of b.commits)ul(y,h),y.entry&&(h=Qp(h,y.entry,y.index)),d=y.header.
tenure,l.push(y);u=b.tip}else u=f.skip(u,p.value,e);w(Fi(h)===u.roots.settings,"Settings")}w(!f.isOwedASlot,"Skipped"),w(s.length===1&&lr(to(u),s[0]),"Head"),w(i>=d,"Tenure"),hl(l),w(zr(...h.namings),
"Settings"),new hr().check(r,l),f.warrant(u.stream,null,l,n.warrants);let m=await f.finish(),g=vp(l).filter(({header:p})=>e!=="Heads"||p.class!=="Message");return{statement:c,commits:g.map(m),state:yl(
u,h)}}var Sl=1e4,py=2e3,ja=class{parts;wake;isAnswered=!0;dueAt;underWay=[];outcomes=[];owed=null;receipt=null;newestReceipt=null;removals=new Map;lapse=null;constructor(e,t){this.parts=e,this.wake=t,this.dueAt=
this.nextDue()}hasten(){this.dueAt=Number.NEGATIVE_INFINITY,this.wake()}retry(){this.isAnswered||(this.dueAt=Math.min(this.dueAt,performance.now()+Sl*Math.random()))}settle(){this.lapse||(this.lapse={
at:performance.now()+la.alone,isChecked:!1},this.parts.requester.restsOnVouches&&(this.dueAt=Math.min(this.dueAt,this.lapse.at))),this.removals.clear(),[this.owed,this.isAnswered]=[null,!0],this.outcomes=
this.outcomes.filter(e=>"error"in e&&e.error instanceof Ie)}noteRemoval({stream:e,position:t}){this.removals.set(e,t)}noteReceipt(e){this.newestReceipt=e,this.wake()}waited(e){for(let t of[this.owed,this.
receipt])t&&(t.graceMs-=e)}poll(e,t){for(let s of this.outcomes.splice(0)){if("error"in s){if(s.error instanceof Ie)throw s.error;if(!(s.error instanceof ne))return null;this.isAnswered=!1;continue}if(my(
s.shown,s.before))return null;this.isAnswered=!0,this.owed??={shown:s.shown,graceMs:Sl}}if(this.owed&&this.isMet(this.owed.shown,e)&&(this.owed=null),this.owed&&this.owed.graceMs<=0)throw new Qn;let n=performance.
now();return this.isReceiptLate(e)&&!this.owed&&this.underWay.length===0&&(this.dueAt=n),n>=this.dueAt&&(n-(this.underWay[0]?.began??n)>Sl&&(this.isAnswered=!1),this.check(t)),Math.min(this.dueAt-performance.
now(),this.owed?.graceMs??1/0,this.receipt?.graceMs??1/0)}isReceiptLate(e){let t=i=>(e.get(i.stream)?.head??i).position<i.position,{receipt:n,newestReceipt:s}=this,o=n!==null&&t(n.head);return o&&n.graceMs>
0?!1:([this.receipt,this.newestReceipt]=[s&&t(s)?{head:s,graceMs:py}:null,null],o)}isMet({heads:e,tenure:t},n){let s=({stream:o,position:i})=>{let a=n.get(o);return a?a.head.position>=i&&a.tip.tenure>=
t:i<(this.removals.get(o)??0n)};return e.every(s)&&e.filter(({stream:o})=>n.has(o)).length>=n.size}async check(e){let{reader:t,requester:n}=this.parts,s={began:performance.now(),own:new AbortController},
o=AbortSignal.any([e,s.own.signal]);this.underWay.splice(1,1,s)[0]?.own.abort();let i=this.nextDue();this.dueAt=Math.max(i,performance.now()+A.statusPeriodMs);let a=this.lapse?.isChecked?"Check":"Firs\
tCheck",c=[...t.heads.values(),...n.ledger.receipts.all()],f=await n.ask({kind:"Heads"},rs,{signal:o,purpose:a}).then(({value:l,hangUp:u})=>{u(),this.lapse&&(this.lapse.isChecked||=this.lapse.at<=s.began);
let h=l.answer.statement.value,d=h.heads.filter(({stream:m})=>!n.ledger.disputed.has(m));return{shown:{...h,heads:d},before:c}},l=>({error:l}));(!o.aborted||"error"in f&&f.error instanceof Ie)&&this.outcomes.
push(f);for(let{own:l}of this.underWay.splice(0,this.underWay.indexOf(s)+1))l.abort();this.underWay.length===0&&(this.dueAt=Math.min(this.dueAt,i)),this.wake()}nextDue(){return performance.now()+this.
parts.user.spotCheckAfterMs*(1+Math.random())}};function my({heads:r},e){let t=new Map(r.map(n=>[n.stream,n]));return e.some(n=>{let s=t.get(n.stream);return s!==void 0&&s.position<=n.position&&s.id!==
n.id})}function tm({floor:r,first:e,joined:t,end:n},s,o,i){return typeof s=="object"?{kind:we(s.commits)>0n&&s.commits<r?"Returned":"Continued",cursor:Kf(wd(s,r),n)}:s!==void 0?{kind:"Entered",cursor:Ar(s>n?
t:Sr(s,r))}:o?{kind:"Entered",cursor:Ar(_t(i,e))}:{kind:"First",cursor:Ar(i)}}var Al={least:16,most:200,together:256},qa=class{parts;closed=new AbortController;round=new AbortController;spotChecks;wake=()=>{};isUpstreamDown=!1;isSilent=!1;isReachable=!0;cursors;mode;screen;followed=new Map;opened=null;screens=new Map;breaks=null;delivered=new Map;announcedTenure=null;constructor(e,t){
this.parts=e;let{reader:n}=e;if(n.tailing)throw new Error("this group already has an open session");t.signal?.throwIfAborted(),this.cursors=e.cursors.openSession();for(let[o,{messages:i}]of this.cursors.
saved().cursors)this.delivered.set(o,i);this.mode=t.mode??"Full",this.screen=(this.mode==="Full"?kr:td)(t.screen??50),this.spotChecks=new ja(e,()=>this.wake()),e.spotChecks=this.spotChecks,n.tailing=!0;
let s=()=>this.close();t.signal?.addEventListener("abort",s),this.closed.signal.addEventListener("abort",()=>{this.round.abort(),t.signal?.removeEventListener("abort",s),n.tailing=!1,this.opened?.hangUp()})}close(){
this.closed.abort()}async open(e,t={}){let{reader:n,directory:s}=this.parts;this.opened?.hangUp();let o=[s.group,...e.map(({stream:l})=>l)],i=0,a=l=>{i+=l},c=l=>n.open({joins:e,tail:this.mode,expected:o,
windowOf:l},{...t,signal:this.round.signal,heard:a}),f=await c(l=>this.windowOf(l)).catch(l=>{if(!(l instanceof ne)||i<A.bodyBytes)throw l;return c(u=>({...this.windowOf(u),count:0}))});this.opened=f,
this.announcedTenure??=f.value.chain.current.number,this.round.signal.aborted&&f.hangUp(),this.screens.clear();for(let l of eo(this.screen)?f.value.answer.streams:[]){let{stream:u}=l.state.head;this.cursors.
get(u)||this.screens.set(u,await this.wholeScreen(l))}return f}async wholeScreen(e){let[{stream:t},n]=[e.state.head,e.numbering.position(e.member.floor)];for(let{page:s}=e;;){let o=rd(this.screen,s.length,
s.filter(({header:f})=>f.class==="Message").length),i=s[0]?.position??fs(e);if(o===0||i<=n)return s;let a={kind:"MessagesBefore",start:n,end:i,count:o},c=await this.parts.reader.read(t,a,this.round.signal,
!0).catch(f=>{if(!(f instanceof J)||rm(f))throw f});if(c?.page.at(-1)?.index!==we(i)-1n)return s;s=[...c.page,...s]}}session(e){let{streams:t}=e.value.answer,{isResumed:n}=this.cursors;if(!n){let o=t.
map(i=>[i.state.head.stream,this.start(i).cursor]);for(let[i,a]of o)this.cursors.move(i,a)}let s=this.handOver(this.events(e,n));return{snapshot:e.value.answer,spotCheck:()=>this.spotChecks.hasten(),reconnect:()=>{
this.parts.user.links.transport.forgetConnections?.(),this.round.abort()},close:()=>this.close(),[Symbol.asyncIterator]:()=>s}}windowOf(e){let t=this.cursors.get(e);if(!t)return this.screen;let n=Math.
floor(Al.together/this.cursors.count),s=Math.min(Math.max(n,Al.least),Al.most),o={start:we(this.nextOf(t)),count:this.mode==="Heads"?0:s};return this.mode==="Messages"?{kind:"MessagesFrom",...o,end:Wi}:
{kind:"From",...o}}nextOf({commits:e,messages:t}){return this.mode==="Full"?e:t}wouldSkip(e,t){let n=this.cursors.get(e);return this.breaks!==this.parts.directory.breaks?!0:this.mode==="Heads"||n===void 0?
!1:this.parts.requester.losses.numbering(e).renumbered(this.nextOf(n))<t}*tellLost(e,t,n){let s=n===this.breaks?[]:this.parts.requester.losses.lost(t),o=new Map(s.map(({addressed:i})=>[i.stream,{start:0n,
end:0n}]));n!==this.breaks&&(this.announcedTenure=Math.min(this.announcedTenure??0,t.current.number));for(let{state:i,numbering:a}of n>0||t.current.loss>0?e.streams:[]){let[{stream:c},f=0n]=[i.head,this.
delivered.get(i.head.stream)],l=a.keptBefore(_t(f,this.cursors.get(c)?.messages??f));we(l)!==we(f)&&o.set(c,{start:l,end:f}),this.delivered.set(c,l)}this.breaks=n;for(let[i,a]of o)yield{kind:"Lost",stream:i,
...a}}async*handOver(e){for await(let t of e){if(this.closed.signal.aborted)return;yield typeof t=="function"?t():t}}async*events(e,t){let n=e;try{for(let s=0,o=!1;!this.closed.signal.aborted;){try{n??=
yield*this.reopen(o?"Plain":"Reopen"),s=0;let i=yield*this.catchUp(n.value,md(this.mode,t||n!==e));if(this.followed.size===0)return;i&&(yield*this.tail(n)),n.end()}catch(i){if(!this.round.signal.aborted){
if(rm(i))throw i;n?.end(i),yield{kind:"Reconnecting",cause:i},n||await ir(Wn(++s),this.round.signal).catch(()=>{})}}n?.hangUp(),[n,o]=[null,this.round.signal.aborted],this.round.abort(),this.round=new AbortController}}finally{
this.close()}}async*reopen(e){let t=()=>{},n=new Promise(o=>{t=o}),s=this.open([],{kind:e,troubled:t});return await Promise.race([s,n])||(yield*this.setUpstreamDown(!0)),s}*setUpstreamDown(e){this.isUpstreamDown&&
!e&&this.spotChecks.retry(),this.isUpstreamDown=e,yield*this.tellReachable()}*tellReachable(){let e=!this.isUpstreamDown&&!this.isSilent&&this.spotChecks.isAnswered;this.isReachable!==e&&(this.isReachable=
e,yield{kind:"Reachable",isReachable:e})}*announce(e=this.parts.directory.chain){!e||e.current.number<=(this.announcedTenure??-1)||(this.announcedTenure=e.current.number,yield{kind:"Handoff",chain:e})}async*catchUp({
answer:e,chain:t,breaks:n},s){let{cursors:o}=this;this.spotChecks.settle(),this.isSilent=!1,yield*this.setUpstreamDown(!1),yield*this.announce(t),yield*this.tellLost(e,t,n),this.followed.clear();for(let{
state:c}of e.streams)this.followed.set(c.head.stream,c);for(let[c]of o.saved().cursors)this.followed.has(c)||(yield()=>this.remove(c));let i=e.streams.map(c=>({view:c,...this.start(c)})),a=({view:c,cursor:f})=>{
let{stream:l}=c.state.head;o.progress(l)===void 0?o.move(l,f):n===this.parts.directory.breaks&&o.move(l,this.start(c).cursor)};for(let c of i.filter(({kind:f})=>f==="Returned"))yield()=>(a(c),{kind:"S\
treamRemoved",stream:c.view.state.head.stream});yield()=>(i.forEach(a),{kind:"Snapshot",snapshot:e}),yield*this.announce();for(let{view:c,cursor:f}of i){let[{state:l,numbering:u},h]=[c,this.screens.get(
c.state.head.stream)],d=this.nextOf(f);if(!(this.mode==="Heads"&&!(h?.[0]&&h[0].position<=d))){for await(let m of this.backlog(c,h??c.page,d)){let[g,p]=[d,m.at(-1)];if(!p||this.wouldSkip(p.stream,g))return!1;
yield()=>this.deliver(s,m,l,g,p),d=u.renumbered(p.position+1n)}if(d<fs(c))return!1}}return i.some(({view:c})=>this.wouldSkip(c.state.head.stream,fs(c)))?!1:(yield{kind:"CaughtUp"},!0)}start(e){let[{cursors:t},
{member:n,numbering:s},{stream:o,position:i}]=[this,e,e.state.head],a=l=>s.position(l),c=eo(this.screen)?this.screens.get(o)?.[0]?.position??fs(e):a(ts(this.screen,n.floor,i+1n).start),f={floor:a(n.floor),
first:a(e.firstJoined),joined:a(n.joined),end:fs(e)};return tm(f,yd(t.progress(o),s),t.isResumed,c)}async*backlog(e,t,n){let[{head:s},{numbering:o}]=[e.state,e],i=(h,d)=>this.parts.reader.pages(s.stream,
h,d,this.round.signal,{isGap:!0,ofMessages:this.mode!=="Full"}),[a,c]=[t.filter(({position:h})=>h>=n),fs(e)],f=o.position((a.at(-1)?.index??s.position)+1n),l=[i(n,a[0]?.position??c),[a],i(f,c)],u=n;for(let h of l)
for await(let d of h){if(d[0]?.position!==u)return;u=o.position((d.at(-1)??d[0]).index+1n),yield d}}deliver(e,t,n,s,o){let[{stream:i,position:a},c]=[o,this.parts.user.key.public],f=p=>vn(p,c)||p.entry&&
Uf(p.entry)===c,l=t.filter(p=>this.mode==="Full"||!p.isSkippable||f(p)),u=this.cursors.get(i)??Ar(s),h=pd(u,e,s,a+1n,l);this.cursors.move(i,h),this.delivered.set(i,h.messages),this.parts.requester.losses.
notePurges(l);let d=({header:p})=>p.class==="Message"||p.class==="Purge",m=new Set(l.filter(p=>gd(u,h,p.position,d(p)))),g=l.filter(p=>!m.has(p)&&!d(p)&&!p.isSkippable);return{kind:"Commits",stream:i,
commits:[...m],notices:g,end:a+1n,state:n}}remove(e){return this.followed.delete(e),this.cursors.move(e,this.cursors.get(e)?.messages??this.cursors.progress(e)),{kind:"StreamRemoved",stream:e}}async*nextFrame(e,t){
let{signal:n}=this.round,s;for(;;){let o=this.spotChecks.poll(this.followed,n);if(yield*this.tellReachable(),o===null)return{kind:"Renew"};let i=performance.now();s??=e.next(t,()=>{this.isSilent=!0,this.
wake()});let a=new Promise((f,l)=>{this.wake=()=>f(null),s?.then(u=>f({frame:u}),l)}),c=await Vn(a,o,n);if(this.spotChecks.waited(performance.now()-i),!!c)return this.isSilent=!1,c.frame}}async*tail(e){
let{directory:t,requester:n,reader:s,user:o}=this.parts,i=e.value.chain,a=c=>c&&e.value.answer.disputed.includes(c.stream);for(let c=!1;this.followed.size>0;){let f=yield*this.nextFrame(e,c?A.idleStatusPeriodMs:
A.statusPeriodMs),l=t.chain??i;if(!f&&l.current.number>i.current.number)return;if(!f)throw new Error("the server ended the tail");if(c=f.kind==="Status",f.kind==="Renew")return;if(f.kind==="Problem")throw new Ve(
f.value);if(f.kind==="Chain"&&t.learn(f.value),this.breaks!==t.breaks)return;if(f.kind==="Status"&&(yield*this.setUpstreamDown(!["Waiting","Idle"].includes(f.value.kind))),f.kind==="Offers"&&(yield{kind:"\
Offers"}),yield*this.announce(),f.kind==="Chain"||f.kind==="Status"||f.kind==="Offers")continue;if(!e.isViaHome&&f.kind==="Tail"&&f.statement.value.tenure<l.current.number)return;if(f.kind==="Tail"&&a(
f.statement.value.heads[0]))continue;let{statement:u,commits:h,state:d}=await em(l,this.mode,this.followed,f);if(this.breaks!==t.breaks)return;let{stream:m}=d.head;n.ledger.record(l,u,h),n.ledger.hindsight.
check(l,h);let g=(this.followed.get(m)??d).head,[p,b]=[De(l.current,g.position+1n),De(l.current,d.head.position)];this.followed.set(m,d),s.hold({...d.head,tenure:u.value.tenure,statement:u},g,h);let y=h.
find(({entry:x})=>x&&Uf(x)===o.key.public);if(this.wouldSkip(m,p))return;if(y){let x=h.slice(0,h.indexOf(y)+1);yield()=>this.deliver("Full",x,d,p,y),this.spotChecks.noteRemoval(ka(y)),yield()=>this.remove(
m)}else p<=b&&(yield()=>this.deliver(this.mode,h,d,p,{stream:m,position:b}))}}};function fs({state:r,numbering:e}){return e.position(r.head.position+1n)}function rm(r){return r instanceof J?r.refusal!==
"NoAccess":[St,Dt,Ie].some(e=>r instanceof e)}var gy=16,wo={ms:1e3,leastBytes:65536,mostBytes:983040},$a=class{carrier;timeLimitMs;calls=[];unanswered=new Map;requests=new Set;windowBytes=wo.leastBytes;constructor(e,t){this.carrier=e,this.timeLimitMs=
t}submit(e,t){let n={enter:null};return this.calls.push(n),new Promise((s,o)=>{let i=a=>{n.enter=a,queueMicrotask(()=>this.calls[0]?.enter&&this.flush())};e.then(a=>i(c=>s(Promise.all(a.map(f=>this.add(
f,n,t,c))))),a=>i(()=>o(a)))})}add(e,t,n,s){return new Promise((o,i)=>{let a=ie(Ct,e),c=Ke(Lo(a)),f=this.unanswered.get(c)??{name:c,entry:e,leaving:n,bytes:a.length,callers:[],since:s,metFull:!1};this.
unanswered.set(c,f),f.callers.push({call:t,resolve:o,reject:i}),f.since=s})}flush(){let e=performance.now(),t=this.calls.findIndex(({enter:c})=>!c);for(let{enter:c}of this.calls.splice(0,t<0?1/0:t))c?.(
e);if(this.requests.size>=gy)return;let n=[...this.requests].reduce((c,{bytes:f})=>c-f,this.windowBytes),s=[],o=0;for(let c of this.unanswered.values()){let f=s.length===0&&this.requests.size===0;if(s[0]?.
metFull||s.length===A.entries||o+c.bytes>n&&!f)break;s.push(c),o+=c.bytes}let i=new Set([...this.requests].flatMap(c=>c.writes)),a=Math.min(...s.filter(c=>!i.has(c)).map(c=>c.since));a<1/0&&this.run({
writes:s,bytes:o,cancel:new AbortController},a)}async run(e,t){let{signal:n}=e.cancel;this.requests.add(e);let s=t;for(let o of new Set(e.writes.flatMap(({entry:i,leaving:a})=>a?[i.stream]:[])))try{await this.
carrier.makeRoom(o,n,s)&&(s=this.restartLimits())}catch(i){if(n.aborted)return;let a=e.writes.filter(({entry:c,leaving:f})=>f&&c.stream===o);return this.fail(i instanceof ne&&this.overdue(s)||a,i),this.
end(e)}await this.send(e,s),n.aborted||this.end(e)}async send({writes:e,bytes:t,cancel:n},s){let[o,i]=[e.filter(({callers:a})=>a.length>0),performance.now()];if(o.length!==0){for(let a of o)[a.entry,a.
leaving]=[a.leaving?.(a.entry)??a.entry,null];try{let a=await this.carrier.send(o.map(({entry:f})=>f),n.signal,s+this.timeLimitMs-i+1);for(let[f,l]of o.slice(0,a.length).entries())for(let{resolve:u}of this.
take(l))u(a[f]);let c=t*wo.ms/Math.max(this.restartLimits()-i,1);this.windowBytes=Math.min(Math.max(c,wo.leastBytes),wo.mostBytes)}catch(a){if(n.signal.aborted)return;if(!(a instanceof Dt))this.fail(this.
overdue(s)??o,a);else if(o.length===1)this.fail(o,a);else for(let c of o)c.metFull=!0}}}restartLimits(){let e=performance.now();for(let t of this.unanswered.values())t.since=e;return e}end(e){this.requests.
delete(e);for(let t of this.requests)t.writes.some(({callers:n})=>n.length>0)||(t.cancel.abort(),this.requests.delete(t));this.flush()}overdue(e){let t=performance.now()-this.timeLimitMs;return e>t?null:
[...this.unanswered.values()].filter(n=>n.since<=t)}fail(e,t){let n=new Set(e.flatMap(({callers:o})=>o.map(({call:i})=>i))),s=[...this.unanswered.values()].filter(({callers:o})=>o.every(({call:i})=>n.
has(i)));for(let o of[...e,...s])for(let{reject:i}of this.take(o))i(t);this.windowBytes=wo.leastBytes}take(e){return e.callers.length>0&&this.unanswered.delete(e.name),e.callers.splice(0)}};var nm=5,Rr=class r extends Ia{id;parts;writes;timing;lastTurn=Promise.resolve();constructor(e,t,n,s={tenure:0}){super(),this.id=t,ie(S,t);for(let f of n)ie(ze,f);let o=new ia(e,t,f=>$f(this.parts,f).
length>0);o.expect(0,n),o.want(s);let i=new Fa(e,o,(f,l)=>a.askTime(f,l)),a=new Ta(e,o,i);this.timing=new cs(e.timeLimitMs),this.writes=new $a({makeRoom:(f,l,u)=>this.parts.reader.makeRoomForReceipt(f,
l,u),send:(f,l,u)=>a.submit(f,{signal:l,limitMs:u},!0)},e.timeLimitMs);let c=new ns;this.parts={user:e,directory:o,requester:a,reader:new Ua(a,c),cursors:c},o.crossed=(f,l)=>this.parts.reader.crossLoss(
f,l)}static restore(e,t){let n=rl(t),s=new r(e,n.group,n.hints),{directory:o,reader:i,cursors:a}=s.parts;n.chain.records.length>0&&o.learn(n.chain);for(let[c,f]of n.silences)o.silences.set(c,f);return i.
restore(n),s.parts.requester.losses.merge(n.losses),a.merge(n),s}save(){let{directory:e,reader:t,cursors:n}=this.parts;return Gd({group:this.id,chain:e.known,hints:e.savedHints,silences:[...e.silences],
...t.saved(),...n.saved(),losses:this.parts.requester.losses.saved()})}merge(e){let t=rl(e);if(t.group!==this.id)throw new RangeError("that is another group's saved state");try{t.chain.records.length>
0&&this.parts.directory.learn(t.chain)}catch(i){if(i instanceof Vr||i instanceof ar)return;throw i}let[{chain:n},{losses:s}]=[this,this.parts.requester],o=n?.tenures.findLast(({record:i})=>n.hashes.indexOf(
i)<t.chain.records.length);s.merge(t.losses),n&&o&&!n.continues(o.record)?s.setAside(n,[...t.heads,...t.receipts]):this.parts.reader.merge(t),this.parts.cursors.merge(t)}get chain(){return this.parts.
directory.chain}get card(){return this.parts.directory.card}get evidence(){return this.parts.directory.evidence??this.parts.requester.ledger.proof?.evidence??null}async locate(e){return(e&&await this.
reachTenureOf(e,n=>n.locate()))??this.parts.directory.locate()}async join(e,t={}){await this.reachTenureOf(e,o=>o.parts.reader.probe(t.signal??ce()),!0);let{user:n}=this.parts,s=e.invites.map(([o,i])=>{
let a=new yt(i),c=a.sign(E.admission({group:this.id,stream:o,user:n.key.public})),f=o===this.id?{name:n.name,home:n.home?.server??null}:{name:"",home:null};return this.signNow(o,{kind:"Join",invite:a.
public,proof:c,profile:f},0)});return this.follow(t,s)}resume(e={}){return this.follow(e,[])}clearCursors(){this.parts.cursors.clear()}snapshot(){return this.parts.reader.probe(ce())}read(e,t){return this.
parts.reader.read(e,t,ce())}pages(e,t=0n,n=2n**53n){return this.parts.reader.pages(e,t,n,ce())}async*messages(e,t=0n,n=2n**53n){for await(let s of this.parts.reader.pages(e,t,n,ce(),{ofMessages:!0})){
let o=s.filter(({isSkippable:i})=>!i);o.length>0&&(yield o)}}async members(e,t){for(let n of t)ie(_,n);return this.parts.reader.members(e,t,ce())}list(e,t){return this.parts.reader.list(e,t,ce())}async own(e,t){
let{value:n,hangUp:s}=await this.parts.requester.ask({kind:"Own",stream:e,from:t},ld,{signal:ce()});return s(),n.answer.own}offers(){return this.parts.reader.offers(ce())}lost(){return this.chain?this.
parts.requester.losses.lost(this.chain):[]}repeat(e){return Zp(this,this.parts.requester.losses,e)}dismiss(e){this.parts.requester.losses.dismiss(e)}async announceKeys(){let{key:e,home:t,timeLimitMs:n}=this.
parts.user,{later:s,mayRead:o}=await this.parts.requester.presentKey({signal:ce(),limitMs:n});if(s!==null)throw new J("WrongKey");let i=()=>e.credential&&t&&this.write(this.id,{kind:"SetHome",value:t.
server});o||await i();let a=await this.snapshot(),[c]=a.streams;c&&c.member.profile.home!==t?.server&&await i(),await Qf(this.parts,a)}async laterKey(e){return(await this.parts.requester.presentKey({signal:ce(),
limitMs:e})).later}sendText(e,t){return this.write(e,{kind:"Message",content_type:"text/plain",body:Br(t)})}async write(e,t){if(t.kind==="Purge")return this.writePurge(e,t);if(!Xn(t))return this.writeSigned(
this.sign(e,t));for(let n=0;;n++){let s=this.writeSigned(this.lastTurn.then(()=>this.sign(e,t)));this.lastTurn=s.catch(()=>{});try{return await s}catch(o){if(!(o instanceof J&&o.refusal==="WrongTurn"&&
n<nm))throw o}}}async writePurge(e,t){try{return await this.writeSigned(this.sign(e,t))}catch(n){if(!(n instanceof J&&n.refusal==="NoSuchTarget"&&this.chain?.current.loss))throw n;await this.read(e,kr(
0));let s=El(this.parts.requester.losses,e,t);if(!s||String(ie(zo,s))===String(ie(zo,t)))throw n;return this.writePurge(e,s)}}async writeSigned(e){let{requester:t}=this.parts,n=[],s=a=>{let{content:c,
annex:f,salt:l}=a.entry;return n[0]=t.isStale(a)?this.signNow(a.stream,c,f.turn,l):a,n[0]},o=e.then(a=>[a]),[i="Misplaced"]=await this.commit(o,s,n);if(typeof i=="string")throw Ft(n[0],i);return i}async sign(e,t){
sm(t),ie(S,e);let{requester:n,reader:s}=this.parts;if(Ys(t)){let{state:c}=await this.read(e,kr(0));return this.signNow(e,t,null,qh(c.tip.tree.size))}let o=c=>Xn(t)?n.learnTime(c):s.probe(c);if(n.time.
isKnown||await this.timing.untilDone(()=>n.time.isKnown?null:o,ce()),!Xn(t))return this.signNow(e,t,null);let i=this.signNow(e,t,qi),a=await n.turnFor(i,{signal:ce()});return a===null?i:this.signNow(e,
t,a)}signNow(e,t,n,s){let{user:o,requester:i}=this.parts,a=o.key.signerOf(t,e===this.id);return Kh(o.key,this.id,e,t,i.deadline(),{...As,turn:n,signer:a},s)}async submit(e){if(e.length<1||e.length>A.entries)
throw new RangeError(`submit 1 to ${A.entries} entries`);for(let t of e)sm(t.entry.content),ie(Ct,t);return this.commit(Promise.resolve(e),t=>t,e)}async commit(e,t,n){let s=await this.writes.submit(e,
t).catch(o=>{let i=[ne,mt,St,Dt].some(a=>o instanceof a);throw n.length>0&&i&&o instanceof Error?new Rt(n,o):o});for(let o of s)typeof o!="string"&&this.parts.spotChecks?.noteReceipt({...o,position:we(
o.position)});return s}async reachTenureOf(e,t,n=!1){if(e.group!==this.id)throw new RangeError("the invite is for another group");let{user:s,directory:o}=this.parts,i;if(!o.follows(e)){let a=new r(s,this.
id,[...e.hints,...o.hints]);o.chain&&a.parts.directory.take(o.chain,o.card),a.parts.directory.want(e),i=await t(a),ud(this.parts,a.parts.directory.known,n)}return o.expect(0,e.hints),i}async follow(e,t){
let n=new qa(this.parts,e),s=async o=>{let i=await n.open(o);return this.parts.requester.losses.noteJoins(i.value.chain,o,i.value.answer),i};try{let o=t,i=await s(o);for(let f=0;f<nm;f++){let{refusals:l,
statement:u}=i.value.answer,h=o.map((d,m)=>{let g=as(l[m]??null)?d.entry.annex.turn:Wo(u.value.verdicts[m]);return g===null?d:this.signNow(d.stream,d.entry.content,g)});if(h.every((d,m)=>d===o[m]))break;
o=h,i=await s(o)}let{streams:a,refusals:c}=i.value.answer;if(a.length===0)throw o[0]&&c[0]?Ft(o[0],c[0]):new J("NoAccess");return await Ld(this.parts,i.value.answer),n.session(i)}catch(o){throw n.close(),
o}}};function sm(r){if(!Ti(r))throw new RangeError("the content is beyond the protocol's limits")}async function Ol({home:r,timeLimitMs:e},t){if(!r)return null;let n=t.recovery(),s=n.signed(E.recall,{home:r.server,recovery:n.public});try{return(await gt(r,{kind:"Recall",value:s},"Vault",e)).value}catch(o){
throw rt(o,"NotRegistered")?new at("NoAccount"):o}}async function Ml({key:r,home:e,timeLimitMs:t},n,s){let o=r.vault(n);if(!e||!o)return;let i=s.length>0?A.vaultNotes:1/0,a={...o,notes:o.notes.slice(0,
i),groups:s.slice(0,i)},c=r.signed(E.deposit,{home:e.server,vault:a});await gt(e,{kind:"Deposit",value:c},"Done",t).catch(f=>{throw rt(f,"NotAllowed")?new at("Outdated"):f})}async function om({key:r,home:e,
timeLimitMs:t},n){if(!e)throw new RangeError("the client has no home");for(let s of r.phrase?[r.phrase.recovery(),r.first]:[r.first]){let o=s.signed(E.unregistration,{user:r.public,home:e.server,handle:n});
try{return void await gt(e,{kind:"Unregister",value:o},"Done",t)}catch(i){if(!rt(i,"NotAllowed"))throw i}}throw new at(r.phrase?"Outdated":"NeedsPhrase")}function Tl({id:r,card:e}){let t=(e?[e.value.hint]:
[]).filter(n=>ie(ze,n).length<=A.noteBytes/2);return{kind:"Group",id:r,hints:t}}function Rl(r,e,t){let n=new Map;for(let s of t)s.kind==="Group"&&n.set(s.id,[...s.hints,...n.get(s.id)??[]]);for(let{id:s}of e)
n.delete(s);return[...e.map(s=>Rr.restore(r,s.save())),...[...n].map(([s,o])=>new Rr(r,s,o))]}var wy=64;async function _l(r,e){let[t,n]=[new Array(r.length),r.entries()],s=async()=>{for(let[o,i]of n)t[o]=
await e(i)};return await Promise.all(Array.from({length:wy},s)),t}var yy=1024,ls=class r{options;user;unfounded=new Map;constructor(e){this.options=e;let{key:t,transport:n,home:s,name:o="",timeLimitMs:i=2e4,spotCheckAfterMs:a=6e4,vouches:c=!0,protectsOwnership:f=!0}=e;
if(!et(o,A.labelBytes))throw new RangeError(`a name has at most ${A.labelBytes} bytes`);if(!(a>0))throw new RangeError("spotCheckAfterMs must be more than 0");let l=s?new no(n,s.server,n.addresses(s)):
null,[u,h]=[new ta(n,l!==null),new Di(l,i)],d=s?.addresses&&{server:s.server,addresses:s.addresses},m=d&&Gt(d)?d:null;this.user={key:t instanceof Wt?t:Wt.import(t.exportSeed()),name:o,home:l,homeHint:m,
links:u,cards:new Map,dispatcher:h,timeLimitMs:i,spotCheckAfterMs:a,vouches:c,protectsOwnership:f}}async register(e){let{key:t,home:n,dispatcher:s,timeLimitMs:o}=this.user;if(!n)throw new RangeError("\
the client has no home");let i=t.signed(E.registration,{user:t.public,home:n.server,handle:e,certificate:t.credential});await gt(n,{kind:"Register",value:i},"Done",o),s.tellAll({type:"Mended"})}unregister(e){
return om(this.user,e)}get keyring(){return this.user.key}withKeys(e){return new r({...this.options,key:e})}static async recover(e,t){let n=new r({...t,key:e.recovery()}),s=await Ol(n.user,e),o=n.withKeys(
Wt.restore(e,s));return o.withGroups([],s?o.keyring.open(s):[])}deposit(e,t){return Ml(this.user,[{kind:"Handle",value:e},...t.map(Tl)],[])}async replacement(e){let{keyring:t,user:n}=this,{phrase:s}=t;
if(!s)throw new at("NeedsPhrase");let[o,i]=await Ol(n,s).then(u=>[Wt.restore(s,u).keys.number,u?t.open(u):[]]).catch(()=>[0,[]]),[a,c]=[Rl(n,e,i),Math.max(o,t.keys.number)],l=(await _l(a,u=>u.laterKey(
Jf).catch(()=>null))).map(u=>u!==null&&u-c<=yy?u:0);return this.withKeys(t.replacement(Math.max(c,...l))).withGroups(a,i)}async announceKeys(e){let[t,n]=[e.map(({id:o})=>o),new Map],s=Ml(this.user,e.map(
Tl),t).then(()=>null,o=>o);return await _l(e,o=>o.announceKeys().catch(i=>{n.set(o.id,i)})),{home:await s,groups:n}}withGroups(e,t){let n=t.find(s=>s.kind==="Handle")?.value??null;return{client:this,groups:Rl(
this.user,e,t),handle:n}}async found(e,t,n="SinceJoin"){if(!et(t,A.streamNameBytes))throw new RangeError(`a name has at most ${A.streamNameBytes} bytes`);let s=`${e.server} ${n} ${t}`,o=this.unfounded.
get(s)??this.charterFor(e.server,n);this.unfounded.delete(s);try{let i=await this.chartered(e,o);return await i.create(t,n),i}catch(i){throw this.unfounded.set(s,o),i}}charterFor(e,t="SinceJoin"){return Qh(
this.user,e,t)}async chartered(e,t){let{addresses:n}=e,{id:s,part:o}=await ed(this.user,e,t),i=this.group(s,n?[{server:e.server,addresses:n}]:[]);return i.learn(o),i}async join(e,t){let n=hn(e),s=this.
invited(n);return{group:s,session:await s.join(n,t)}}invited(e){return new Rr(this.user,e.group,e.hints,e)}group(e,t=[]){return new Rr(this.user,e,t)}restore(e){return Rr.restore(this.user,e)}};var yo=class{addresses({web:e}){return e&&xy(e)?[e.replace(/\/+$/,"")]:[]}async*call({address:e,body:t,signal:n}){let s={method:"POST",body:t,signal:n,redirect:"error",credentials:"same-origin",referrerPolicy:"\
no-referrer"},o=await fetch(e+bd,s);if(o.status!==200||!o.body)throw new Error(`HTTP status ${o.status}`);let i=o.body.getReader();for(let a=await i.read();!a.done;a=await i.read())yield a.value}};function xy(r){
if(!URL.canParse(r))return!1;let{protocol:e,hostname:t}=new URL(r);return e==="https:"||e==="http:"&&/^(localhost|127(\.\d+){3}|\[::1\])$/.test(t)}function C(r,e,...t){let n=document.createElement(r);return e&&(n.className=e),n.append(...t),n}function Fe(r,e,...t){let n=C("button",r,...t);return n.type="button",n.addEventListener("click",e),n}function im(){
let r=e=>{e.detail<=1||(e.preventDefault(),e.stopPropagation())};addEventListener("click",r,{capture:!0})}function te(r){let e=document.getElementById(r);if(!e)throw new Error(`the page has no #${r}`);
return e}function me(r){return C("bdi","",Ll(r))}function Ll(r){return r.replace(/\p{Bidi_Control}/gu,"")}function Ka(r){return/[^\s\p{Cc}\p{M}\p{Default_Ignorable_Code_Point}\u2800]/u.exec(r)?.[0]}function us(r){
return r.required=!0,r.addEventListener("input",()=>r.setCustomValidity(Ka(r.value)?"":"Type a name that can be seen.")),r}function Il(r){return Ka(r)?.toUpperCase()??""}function za(r,e){let t=C("span",
"avatar",Il(e));return t.style.setProperty("--hue",String(Number.parseInt(r.slice(0,4),16)%360)),t.dataset.key=r,t.ariaHidden="true",t}function hs(...r){let e=Object.assign(Fe("close",()=>t.remove()),
{ariaLabel:"Close"}),t=C("p","banner",C("span","",...r),e);return t}function _r(r){let e=C("code","",r.slice(0,8));return e.title=r,e}function Xe(r,e){return`${r.toLocaleString("en")} ${e}${Number(r)===
1?"":"s"}`}function Va(){let{port1:r,port2:e}=new MessageChannel;return new Promise(t=>{r.onmessage=t,e.postMessage(null)}).finally(()=>r.close())}var am={invite:"Group id",chain:"Authority chain",snapshot:"Snapshot",history:"History",tail:"Live tail"},Wa=class{lines=new Map;serverNames=new Map;constructor(){for(let e of Object.keys(am))this.lines.
set(e,Object.assign(C("li",""),{id:`check-${e}`})),this.set(e,"waiting");te("checks").replaceChildren(...this.lines.values())}set(e,t,...n){let s=this.lines.get(e);s?.setAttribute("class",t),e==="tail"&&
(te("details").className=`pill mark ${t}`),s?.replaceChildren(C("strong","",am[e],C("span","unseen",`: ${t}. `)),C("small","",...n))}failRunning(){for(let[e,t]of this.lines)t.className==="running"&&this.
set(e,"failed")}server(e){let t=this.serverNames.get(e),n=C("span","who",...t?[me(t)," "]:[],_r(e));return n.dataset.server=e,n}showChain(e,{card:t}){if(t){let{server:s}=t.value.hint;this.serverNames.
set(s,t.value.name);for(let o of document.querySelectorAll(`[data-server="${s}"]`))o.replaceWith(this.server(s))}this.set("chain","passed",`${Xe(e.records.length,"signed record")} from that id`);let n=e.
tenures.map(({number:s,server:o})=>{let i=e.tenures[s+1]?.copied===null?"sealed":"ended by a loss",a=s===e.current.number;return C("li",a?"current":"",this.server(o),C("small","",`Tenure ${s}, ${a?"go\
verns now":i}`))});te("tenures").replaceChildren(...n)}showSnapshot({statement:e,streams:t}){this.set("snapshot","passed",`${Xe(t.length,"stream")}, signed by tenure ${e.value.tenure}`)}};var by=2e3;function xo(r){return(r instanceof ne?r.errors.map(({cause:t})=>t):[r]).find(t=>t instanceof _e)}async function $t(r,e=t=>{}){for(;;){let t=new Promise(n=>setTimeout(n,by*(1+Math.random())));
try{return await r()}catch(n){if(!(n instanceof ne||n instanceof mt)||xo(n))throw n;e(n),await t}}}var Bl="guildhall.group.";function cm(){navigator.storage?.persist()}function bo(){return localStorage.getItem("guildhall.name")??""}function Xa(r){localStorage.setItem("guildhall.name",r)}function ps(){return Object.keys(localStorage).
filter(e=>e.startsWith(Bl)).sort().map(e=>JSON.parse(localStorage.getItem(e)??""))}var ds=class{group;stored;name;open;end;state="ready";constructor(e,t,n=null){this.stored=Ga(t),this.name=this.stored?.
name,this.group=this.stored?e.restore(this.stored.saved):n?e.invited(n):e.group(t),[this.open,this.end]=[this.stored?.open??t,this.stored?.end??null];let s=()=>this.state==="owed"&&this.save();addEventListener(
"pagehide",s),document.addEventListener("visibilitychange",s)}setEnd(e){this.end=e,this.save()}save(){let{group:e,name:t,open:n,end:s}=this;if(t===void 0)return;let o=Ga(e.id);try{o&&o.saved!==this.stored?.
saved&&e.merge(o.saved)}catch{return}this.stored={id:e.id,name:t,open:n,end:s,saved:e.save()},localStorage.setItem(Bl+e.id,JSON.stringify(this.stored))}saveSoon(){if(this.state!=="ready"){this.state="\
owed";return}this.save(),this.state="pausing",setTimeout(()=>{let e=this.state==="owed";this.state="ready",e&&this.saveSoon()},1e3)}};function Ga(r){return JSON.parse(localStorage.getItem(Bl+r)??"null")}function gs(){let[r,e]=[localStorage.getItem("guildhall.keys"),localStorage.getItem("guildhall.key")];return r?JSON.parse(r):e?{keyring:e}:lm(Wt.generate())}function ms(r){return localStorage.setItem(
"guildhall.keys",JSON.stringify(r)),r}function lm(r){return ms({keyring:r.export(),unsaved:r.phrase?.words()})}function Qt(){return Wt.import(gs().keyring)}function Qa(){return gs().unsaved}function Ya(r){
return ps().map(({saved:e})=>r.restore(e))}function fm({home:r,groups:e}){if(e.size>0)throw new Error(`${e.size} of your groups did not take the change, and your earlier key may still work there`);if(r)
throw r}var vy=3e3,Ja=class{constructor(e){this.home=e;this.options={home:e,transport:new yo}}home;options;client(e=""){return new ls({...this.options,key:Qt(),name:e,protectsOwnership:!Qa()})}async register(e){
await e.register(Za(e)).catch(t=>{if(!(t instanceof Ve&&t.problem.kind==="HandleTaken"))throw t})}async registerUnlessSilent(e){let t=new Promise(n=>setTimeout(n,vy));await Promise.race([$t(()=>this.register(
e)),t])}async list(e,t){let n=[...new Set([t.id,...ps().map(({id:s})=>s)])].sort().join();gs().listed===n||!e.keyring.certificate||(await e.deposit(Za(e),[t,...Ya(e)]),ms({...gs(),listed:n}))}async addPhrase(){
let e=gs();lm(Qt().withRecovery());let t=this.client();await t.deposit(Za(t),[]).catch(n=>{throw n instanceof at&&ms(e),n}),fm(await t.announceKeys(Ya(t)))}async confirmSaved(e){let t=this.client();t.
keyring.unlocked(sr.parse(e)),await this.register(t),await t.deposit(Za(t),Ya(t)),ms({...gs(),unsaved:void 0})}async replaceKey(e){let t=this.client().withKeys(Qt().unlocked(sr.parse(e))),{client:n,groups:s}=await t.
replacement(Ya(t));ms({keyring:n.keyring.export()}),fm(await n.announceKeys(s))}async restore(e){let[{client:t,groups:n},s]=[await ls.recover(sr.parse(e),this.options),Qt()],o=s.public===t.keyring.public;
if(!o&&ps().length>0)throw new Error("this browser holds another member, who would be lost; use another browser profile");ms({keyring:(o&&s.keys.number>t.keyring.keys.number?s:t.keyring).export()});let i=async a=>{
let c=await a.snapshot().catch(()=>null),f=new ds(t,a.id);f.group.merge(a.save()),f.name=c?c.streams[0]?.state.settings.name:f.name??a.id.slice(0,8),f.save()};await Promise.all(n.map(i))}};function Za({
keyring:r}){return`web-${r.public.slice(0,16)}`}var ky={InviteInvalid:"This invite has expired, is used up or was revoked, or its circle has banned you or is holding it back. Ask for a new one.",WrongKey:"The key in this browser has been replaced. \
Restore from your recovery phrase to go on.",Banned:"You are banned from this group.",NoAccess:"You are not a member here. To come in, you need an invite."};function Cl(r,e){return r instanceof ne&&r.
errors.some(({cause:t})=>t instanceof Ve&&t.problem.kind===e)}function Jr(r){let e=r instanceof J&&ky[r.refusal];if(e)return e;if(r instanceof Ve&&r.problem.kind==="Full")return"This server is full, a\
nd takes no more accounts. Ask its operator for more room.";let t=r instanceof Rt?r.cause:r;if(t instanceof Dt)return"The server is full. Members can still read, leave and delete. Ask its operator for\
 more room.";let n=a=>Cl(t,a),s=r instanceof Rt?"No receipt came, so that may or may not be saved. ":"";if(n("Full"))return`${s}Your home says that the group's server is full. Ask its operator for mor\
e room.`;if(n("Stopped"))return`${s}Your home says that the group is stopped. Ask the operator of its server.`;if(r instanceof Rt)return t instanceof mt||t instanceof St?s+Jr(t):s.trim();if(r instanceof
Ve&&r.problem.kind==="NotAllowed")return`This server does not let you register. Ask its operator to allow your key: ${Qt().public}`;let o=xo(r);if(o)return`A server's answer failed the check \u201C${o.
failure}\u201D, and was thrown away.`;if(r instanceof ne)return"No server could answer for this group. Try again in a moment.";let i=r instanceof Error?r.message:String(r);return`${i.charAt(0).toUpperCase()}${i.
slice(1)}.`}function ft(r){let e=r instanceof Ie&&r.evidence,t=e?Fe("link",()=>Ey(e),"Save the evidence"):"";te("problem").replaceChildren(hs(Jr(r),t&&" ",t))}async function ws(r,e){r.inert=!0;try{await e()}catch(t){
r.inert=!1,ft(t)}}function Lr(){te("problem").replaceChildren()}function Ey(r){let e=URL.createObjectURL(new Blob([new Uint8Array(r)]));Object.assign(document.createElement("a"),{href:e,download:"fork\
.evidence"}).click()}var Qr=te("dialog");function er(r,e,t,n){let[s,o]=[C("p",""),C("button","",t)];[s.role,o.type,Qr.ariaLabel]=["alert","submit",r];let i=Fe("link",()=>Qr.close(),"Not now"),a=C("form","",C("h1","",r),...e,
s,C("footer","",o,i));a.addEventListener("submit",async c=>{c.preventDefault(),[o.disabled,s.textContent]=[!0,""];try{await n(),a.isConnected&&Qr.close()}catch(f){s.append(Jr(f))}o.disabled=!1}),Qr.replaceChildren(
a),Qr.onclose=()=>Qr.open||a.remove(),Qr.open||Qr.showModal(),(a.querySelector("textarea, input")??o).focus()}function Sn(r,e){return C("label","",r,e)}var ec=class{constructor(e,t){this.group=e;this.enter=t}group;enter;draw(e,t){let n=e&&!e.settings.rules.closed,s=n&&(e.role!=="Member"||!e.settings.rules.no_circles);Hl("new-circle",s&&(()=>this.createCircle())),
Hl("make-invite",n&&t&&t.role!=="Member"&&(()=>this.invite(e,t)));let o=t?.id===this.group.id;Hl("leave",t&&!(o&&t.role==="Owner")&&(()=>this.leave(t))),te("leave").textContent=`Leave this ${o?"group":
"circle"}`}createCircle(){let e=us(C("input",""));er("New circle",["Only those whom you invite can see a circle, or tell that it exists.",Sn("Name",e)],"Create",async()=>this.enter(await this.group.createCircle(
e.value.trim())))}invite(e,t){let n=e.role==="Member"?[t.id]:[e.id,t.id],s=e.role==="Member"?"Any member of the group who has":"Anyone who has",o=C("div","",`${s} the link can join `,me(t.settings.name),
" for 7 days.");er("Invite people",[o],"Make a link",async()=>{let i=new URL(`#${await this.group.invite(n)}`,location.href).href,a=Object.assign(C("textarea",""),{value:i,readOnly:!0,rows:5});er("Inv\
ite people",[o,Sn("Link",a)],"Copy",()=>navigator.clipboard.writeText(i)),a.select()})}leave({id:e,settings:t}){let n=e===this.group.id?" or its circles":"",s=["You will no longer be able to read ",me(
t.name),`${n}. Your messages stay.`];er("Leave?",[C("div","",...s)],"Leave",()=>this.group.leave(e))}};function Hl(r,e){Object.assign(te(r),{hidden:!e,onclick:e||null})}var tc=class{constructor(e,t){this.stream=e;this.send=t;this.box.value="";let n=te("compose");n.addEventListener("keydown",s=>{s.target!==this.box||s.key!=="Enter"||s.shiftKey||s.isComposing||(s.preventDefault(),
n.requestSubmit())}),n.addEventListener("submit",s=>{s.preventDefault(),this.box.value.trim()&&this.submit(),this.focus()})}stream;send;box=te("draft");drafts=new Map;focus(){this.box.focus()}show(e){
this.drafts.set(this.stream,this.box.value),this.stream=e;let t=this.box.cloneNode();t.value=this.drafts.get(e)??"",this.box.replaceWith(t),this.box=t}close(){te("compose").hidden=!this.box.value}submit(){
Lr();try{if(new TextEncoder().encode(this.box.value).length>A.bodyBytes)throw new RangeError(`a message has at most ${Xe(A.bodyBytes,"byte")}`);this.send(this.stream,this.box.value),this.box.value=""}catch(e){
ft(e)}}};var Sy={receipt:"Waiting for a receipt",tail:"Waiting for a message that is saved"},Ay="This group cannot be reached. It will catch up by itself.",Oy="The group's server no longer shows the history th\
at this browser has checked. Tell the group's owner",[My,Ty]=[5,2e3],rc=class{constructor(e,t){this.checks=e;this.register=t}checks;register;pause="Catching up";isOut=!1;isBroken=!1;offsetS=0;backlog;isRegistering=!1;awaited=null;session=null;ended=new AbortController;watch(e){
let{signal:t}=this.ended;this.session=e,addEventListener("offline",()=>this.reconnect("This device is offline"),{signal:t}),addEventListener("online",()=>this.reconnect(),{signal:t}),document.addEventListener(
"visibilitychange",()=>document.hidden||this.reconnect(),{signal:t})}reconnect(e="Reconnecting"){this.session?.reconnect(),this.pause=e,this.draw()}handle(e){if(e.kind==="Snapshot")[this.pause,this.isOut,
this.isBroken]=["Catching up",!1,!1],this.offsetS=e.snapshot.statement.value.time-performance.now()/1e3;else if(e.kind==="Commits"&&!this.pause)this.noteAge(e.state.tip.time);else if(e.kind==="CaughtU\
p")this.pause=null;else if(e.kind==="Reachable")this.isOut=!e.isReachable;else if(e.kind==="Reconnecting")this.pause=`Reconnecting. ${Jr(e.cause)}`,this.isOut||=e.cause instanceof ne||e.cause instanceof
mt,this.isBroken||=["Rollback","Fork"].includes(xo(e.cause)?.failure??""),Cl(e.cause,"NotRegistered")&&this.registerAgain();else return;this.draw()}get isFollowing(){return!this.ended.signal.aborted}checkHistory(){
if(this.isBroken)throw new Error("nothing is sent until the server shows this history again")}noteAge(e){let t=()=>{this.backlog=void 0,this.draw()};clearTimeout(this.backlog),this.backlog=performance.
now()/1e3+this.offsetS-e>My?setTimeout(t,Ty):void 0}async registerAgain(){this.isRegistering||(this.isRegistering=!0,await this.register().catch(e=>e instanceof ne||ft(e)),this.isRegistering=!1)}setAwaited(e){
this.awaited=e,this.draw()}end(){this.ended.abort(),te("outage").replaceChildren(),this.checks.set("tail","waiting","Ended")}draw(){if(this.ended.signal.aborted)return;let e=this.isBroken?`${Oy}.`:this.
isOut?Ay:"";te("outage").textContent!==e&&(te("outage").textContent=e);let t=this.backlog?"Catching up":this.awaited&&Sy[this.awaited],n=this.pause??(this.isOut?"Waiting for the authority":t);this.checks.
set("tail",n?"running":"passed",n??"Each commit links to the last")}};var um=5;function Ry({addressed:r}){let{content:e}=r.entry;return e.kind==="Message"&&/^text\//i.test(e.content_type)?me(new TextDecoder().decode(e.body).slice(0,80)):`a ${e.kind.toLowerCase()}`}var nc=class{constructor(e,t){
this.group=e;this.keep=t}group;keep;root=Object.assign(C("div","offer"),{id:"lost",hidden:!0});draw(){let e=this.group.lost();this.root.hidden=e.length===0;let t=e.slice(0,um).flatMap((a,c)=>[c>0?", ":
"",Ry(a)]),n=Fe("link",()=>ws(n,()=>this.each(e,a=>this.group.repeat(a))),"Send again"),s=Fe("link",()=>this.each(e,a=>this.group.dismiss(a)),"Dismiss"),i=[`The server ${e.every(({isCertain:a})=>a)?"h\
as":"may have"} lost ${Xe(e.length,"commit")} of yours: `,...t];this.root.replaceChildren(C("p","",...i,e.length>um?", and more. ":". ",n," ",s))}async each(e,t){try{for(let n of e)await t(n)}finally{
this.keep(),this.draw()}}};var sc=class{lines=new Map;show(e,...t){this.drop(e);let n=hs(...t);this.lines.set(e,n),te("notice").prepend(n)}drop(e){this.lines.get(e)?.remove(),this.lines.delete(e)}};var _y=20,oc=class{constructor(e,t){this.group=e;this.people=t;this.root.id="offers",this.root.ariaLabel="Offers"}group;people;root=C("ul","");rows=new Map;drawn="";asked=0;mayHaveAny=!1;handle({kind:e}){
(e==="Offers"||(e==="Snapshot"||e==="Reachable")&&this.mayHaveAny)&&this.refresh()}async refresh(){this.mayHaveAny=!0;let e=++this.asked,n=await $t(async()=>{let a=[];if(e===this.asked)for await(let c of this.
group.offers())a.push(c);return a}).catch(()=>null);if(!n||e!==this.asked||(this.mayHaveAny=n.length>0,JSON.stringify(n)===this.drawn))return;this.drawn=JSON.stringify(n);let s=n.sort((a,c)=>c.expires-
a.expires).slice(0,_y),o=n.length-s.length,i=s.map(a=>[JSON.stringify(a),a]);this.rows=new Map(i.map(([a,c])=>[a,this.rows.get(a)??this.row(c)])),this.root.replaceChildren(...this.rows.values(),...o>0?
[C("li","offer",`and ${Xe(o,"older offer")}`)]:[])}row({circle:e,name:t,maker:n}){let s=async a=>{await ws(i,()=>this.group.write(e,{kind:a})),await this.refresh()},o=["Accept","Decline"].map(a=>Fe("l\
ink",()=>s(a),a)),i=C("li","offer",C("span","",this.people.label(n)," offers you a place in ",me(t)),...o);return i}};var ic=class{constructor(e,t){this.group=e;this.screen=t;addEventListener("beforeunload",n=>{[...this.messages].some(({position:s})=>s===null)&&n.preventDefault()})}group;screen;messages=new Set;asks=new Map;waiters=new Set;add(e,t,n){
let s=C("li",""),o={stream:e,streamName:t,text:n,row:s,state:"waiting",signed:null,position:null};this.messages.add(o),te("outbox").append(s),this.enqueue(o),s.scrollIntoView({block:"nearest"})}saw(e){
for(let t of this.messages)t.position??=e.find(({header:n})=>n.author===t.signed?.author)?.position??null}settle(){let e=null;for(let t of this.messages){let{stream:n,streamName:s,position:o,row:i}=t;
if(o===null){t.state==="waiting"&&(e??="receipt");continue}let a=this.screen.shown(n);if(!a||o<a.floor){let c=["Saved in ",me(s),", where you can no longer read it."];i.className!=="unreadable"&&this.
draw(t,"unreadable",...c,this.remover(t,"Dismiss"))}else o<a.end?(this.remove(t),this.screen.reveal(n)):(e="tail",i.className!=="saved"&&this.draw(t,"saved","Saved in ",me(s)))}this.screen.setAwaited(
e);for(let t of this.waiters)t()}unsaved(e,t){return[...this.messages].filter(n=>n.stream===e&&n.position===null&&n.state===t)}enqueue(e){e.state="held";let t=this.unsaved(e.stream,"held");for(let s of t.
slice(0,t.indexOf(e)+1))s.state="waiting",this.draw(s,"waiting","Sending to ",me(s.streamName));let n=this.asks.get(e.stream);this.asks.set(e.stream,(n??0)+1),this.settle(),n===void 0&&this.drain(e.stream)}async drain(e){
for(;;){let[[t],n]=[this.unsaved(e,"waiting"),this.asks.get(e)];if(!t)break;try{await this.send(t)}catch(s){t.state==="dropped"?this.fail(t,s):t.position===null&&n===this.asks.get(e)&&this.hold(e,s)}this.
settle()}this.asks.delete(e)}async send(e){let{stream:t,text:n}=e;if(!e.signed){let i=new TextEncoder().encode(n),a=await this.group.sign(t,{kind:"Message",content_type:"text/plain",body:i}),c=E.author(
[a.entry.author,E.salt(a.entry.salt)]);e.signed={entry:a,author:c,joined:this.screen.shown(t)?.joined}}let{signed:s}=e,[o="Misplaced"]=await this.group.submit([s.entry]);if(typeof o!="string")e.position=
o.position,this.screen.keepReceipt();else if(o==="DeadlinePassed"&&await this.wouldHaveShown(t,s))e.signed=null;else{let i=Ft(s.entry,o);throw o!=="Unsettled"&&(e.state="dropped"),(i instanceof J||o===
"DeadlinePassed")&&(e.signed=null),i}}async wouldHaveShown(e,{joined:t}){let{streams:n}=await this.group.snapshot(),s=n.find(({state:i})=>i.head.stream===e);if(!s)return!1;let o=s.numbering.position(s.
state.head.position);return new Promise(i=>{let a=()=>{let c=this.screen.shown(e),f=c!==null&&c.joined===t;f&&c.end<=o||(this.waiters.delete(a),i(f))};this.waiters.add(a),a()})}hold(e,t){for(let n of this.
unsaved(e,"waiting"))n.state="held",this.fail(n,t);t instanceof Rt&&this.screen.doubtTail()}fail(e,t){if(e.position!==null)return;t instanceof Rt||t instanceof J||t instanceof Jn||ft(t);let s=e.state===
"held"&&!e.signed?"Not sent yet.":Jr(t),o=[Fe("link",()=>this.enqueue(e),"Send again"),this.remover(e,"Discard")];this.draw(e,"failed","To ",me(e.streamName),`: ${s}`,...o)}remover(e,t){return Fe("lin\
k",()=>this.remove(e),t)}draw({row:e,text:t},n,...s){e.className=n,e.replaceChildren(C("p","unsent",me(t)),C("small","",...s))}remove(e){this.messages.delete(e),e.row.remove()}};var Ly=500,ac=class{constructor(e,t){this.group=e;this.onNewKey=t}group;onNewKey;keyNumbers=new Map;former=new Set;names=new Map;current=new Set;wanted=new Set;isAsking=!1;edits=null;isDrawn=!0;label(e){
return this.want(e),this.knownLabel(e)}knownLabel(e){let t=C("span","who",me(this.nameOf(e))," ",_r(e));return t.dataset.key=e,t.classList.toggle("former",this.former.has(e)),t}avatar(e){return za(e,this.
nameOf(e))}keyTag(e,t,n){let s=C("small","tag");return Object.assign(s.dataset,{signer:e,number:t,words:n}),s.title="A key is replaced when a device is lost or stolen.",this.drawTag(s),s}drawTag(e){let{
signer:t="",number:n,words:s=""}=e.dataset;!e.textContent&&(this.keyNumbers.get(t)??0)>Number(n)&&(e.textContent=s)}holdTo(e){this.edits!==e&&this.current.clear(),this.edits=e}notePurges(e){e.some(({header:t,
changesRoster:n})=>t.class==="Purge"&&n)?this.refresh():this.former.size>0&&e.some(({entry:t})=>t?.content.kind==="Purge")&&this.refresh()}refresh(){this.current.clear();for(let{dataset:e}of document.
querySelectorAll("[data-key]"))this.want(e.key??"")}setRow(e,t){this.current.add(e),this.note(e,t)}note(e,{profile:t,keys:n}){let s=this.keyNumbers.get(e)??n.number;this.former.delete(e),this.names.set(
e,t.name),this.keyNumbers.set(e,Math.max(s,n.number)),n.number>s&&this.onNewKey(e),this.isDrawn=!1}want(e){this.current.has(e)||(this.current.add(e),this.wanted.add(e),this.isAsking||this.ask())}async ask(){
for(this.isAsking=!0,await Va();this.wanted.size>0;){let e=[...this.wanted];this.wanted.clear();try{let t=await $t(()=>this.group.members(this.group.id,e));for(let[o,i]of t)this.note(o,i);this.draw();
let n=e.filter(o=>!t.has(o)),s=n.length>0?await $t(()=>this.recentNames()):null;for(let o of n)this.former.add(o),this.names.set(o,s?.get(o)??"");this.isDrawn=!1,this.draw()}catch(t){t instanceof J||ft(
t)}}this.isAsking=!1}async recentNames(){let e=new Map,{page:t}=await this.group.read(this.group.id,{kind:"Before",end:2n**64n-1n,count:Ly});for(let{author:n,content:s}of t.flatMap(({entry:o})=>o??[]))
s.kind==="Join"||s.kind==="Create"?e.set(n,s.profile.name):s.kind==="SetProfile"?e.set(n,s.value.name):s.kind==="SetName"&&e.set(n,s.value);return e}draw(){if(!this.isDrawn){this.isDrawn=!0;for(let e of document.
querySelectorAll("[data-key]")){let t=e.dataset.key??"",n=e.querySelector("bdi"),s=n?this.nameOf(t):Il(this.nameOf(t));e.classList.toggle("former",this.former.has(t)),(n??e).textContent!==s&&((n??e).textContent=
s)}for(let e of document.querySelectorAll("[data-signer]"))this.drawTag(e)}}nameOf(e){let t=this.names.get(e)??"";return Ka(t)?t:"someone"}};var Iy=1e3,hm=40,dm={Owner:0,Moderator:1,Member:2},cc=class{constructor(e,t,n,s){this.group=e;this.stream=t;this.people=n;this.onChange=s}group;stream;people;onChange;roles=new Map;listed=null;wanted=null;isListing=!1;async load({
tip:e}){if(this.wanted=e.roots.roster,!this.isListing){this.isListing=!0;try{for(;this.listed!==this.wanted;){let t=this.wanted;this.roles=await $t(()=>this.list()),this.listed=t;for(let[n]of this.shown())
this.people.want(n);this.onChange()}}catch(t){t instanceof J||ft(t)}this.isListing=!1}}follow(e){e.members<=hm&&this.load(e)}roleOf(e){return this.roles.get(e)}rows(e){let t=this.shown(),n=t.map(([o,i])=>C(
"li","",this.people.avatar(o),this.people.knownLabel(o),this.people.keyTag(o,0,"new key"),i==="Member"?"":C("small","role",i.toLowerCase()))),s=e-BigInt(t.length);return s>0n&&t.length>0?[...n,C("li",
"more",`and ${Xe(s,"other")}`)]:n}shown(){return[...this.roles].sort(([,e],[,t])=>dm[e]-dm[t]).slice(0,hm)}async list(){let e=new Map;for await(let[t,n]of this.group.list(this.stream,"Roster"))if(this.
stream===this.group.id&&this.people.setRow(t,n),e.set(t,n.role).size>=Iy)break;return e}};var fc=class{root;choose;name=me("");unread=C("span","unread");constructor(e,t){this.choose=Fe(e,t,this.name),this.root=C("li","",this.choose)}draw(e,t,n){this.name.textContent!==e&&(this.name.textContent=
e),this.unread.textContent=`${t}`,t===0?this.unread.remove():this.unread.parentNode||this.choose.append(this.unread),this.choose.ariaCurrent=String(n)}};var By=300,Cy=new Intl.DateTimeFormat(void 0,{timeStyle:"short"}),Hy=new Intl.DateTimeFormat(void 0,{dateStyle:"medium",timeStyle:"medium"}),Ny=new Intl.DateTimeFormat(void 0,{dateStyle:"full"});function Nl({
header:r}){return Ny.format(r.time*1e3)}function vo(r,{position:e,id:t,header:n},...s){let o=n.time*1e3,i=C("span","stamp",Cy.format(o),C("span","",` \xB7 #${e}`));return i.title=`${Hy.format(o)}
Commit ${t}
Tenure ${n.tenure}`,C("li",r,...s,i)}function Ul(r,e){let t=` A message was here, and commit #${e} provably removed it.`;return vo("withheld",r,C("p","",C("strong","","Withheld."),t))}function pm(r,e){
if(!r.entry)return Ul(r,r.purge);let{author:t,content:n}=r.entry,{people:s,checks:o}=e;if(n.kind==="Seal"){if(e.serverOf(r.header.tenure)===n.server)return vo("event",r,C("p","",o.server(n.server)," t\
ook a new key for this group"));let l=[` Tenure ${r.header.tenure} sealed this stream. It goes on under `,o.server(n.server)];return vo("seal",r,C("p","",C("strong","","Handoff."),...l))}if(n.kind!=="\
Message")return vo("event",r,C("p","",...Uy(n,s.label(t),e)));let i=/^text\//i.test(n.content_type)?C("p","text",Ll(new TextDecoder().decode(n.body))):C("p","opaque",`${Xe(n.body.length,"byte")} of `,
me(n.content_type));i.dir="auto";let{signer:a}=r.entry.annex,c=s.keyTag(t,a.kind==="Certified"?a.value.number:0,"earlier key"),f=vo("message",r,s.avatar(t),C("div","author",s.label(t),c),i);if(t===e.me){
let l=Fe("link retract",()=>ws(l,()=>e.retract(r)),"Retract");f.append(l),f.tabIndex=-1}return f}function mm(r,{entry:e,header:t}){let n=JSON.stringify(r.entry?.annex.signer)===JSON.stringify(e?.annex.
signer);return r.entry?.author===e?.author&&n&&t.time-r.header.time<By}function Uy(r,e,{people:t,checks:n}){switch(r.kind){case"Create":return[e," created ",me(r.name)];case"Join":return[e," joined"];case"\
Add":return[e," added ",t.label(r.user)];case"Offer":return[e," offered a place to ",t.label(r.user)];case"Accept":return[e," joined"];case"Decline":return[e," declined a place"];case"Certify":return[
t.label(r.user),r.certificate.number?" replaced their key":" added a recovery key"];case"Upgrade":return["The server moved this stream to a newer format"];case"Close":return["The last member went, and\
 the server closed this circle"];case"Leave":return[e," left"];case"Kick":return[e," removed ",t.label(r.user)];case"Ban":return[e," banned ",t.label(r.user)];case"Unban":return[e," lifted the ban on ",
t.label(r.user)];case"SetRole":return[e," made ",t.label(r.user),` a ${r.role.toLowerCase()}`];case"SetName":return[e," changed their name"];case"SetHome":return[e," changed their home"];case"SetProfi\
le":return[e," changed their profile"];case"Set":return[e,...Dy(r.value)];case"Invite":return[e," made an invite"];case"Revoke":return[e," revoked an invite"];case"PauseInvite":return[e,r.is_paused?" \
paused an invite":" resumed an invite"];case"RateInvite":return[e,` let an invite admit ${r.per_minute??"any number"} a minute`];case"Retract":return[e,` retracted #${r.position}`];case"Purge":return[
e,` purged ${r.ranges.map(({start:s,end:o})=>o>s+1n?`#${s} to #${o-1n}`:`#${s}`).join(", ")}`];case"PassOwnership":return[t.label(r.user)," is now the owner"];case"Removal":return[t.label(r.user)," is\
 no longer in the group"];case"Expire":return[`Messages before #${r.before} expired`];case"Home":return["The addresses of the home ",n.server(r.home)," were noted"];case"Loss":return[`The server went \
on from a copy. Anything from #${r.first_lost} until here is lost.`];case"Standby":return r.value?[n.server(r.value.server)," is now the standby. It keeps a copy of every circle."]:["The standby was d\
ismissed"];case"HandoffAborted":return["A handoff to ",n.server(r.server)," was given up. That server may have read a copy."]}}function Py({kind:r,value:e}){let t=e?"only moderators":"every member";switch(r){case"\
ReadOnly":return` let ${t} post`;case"SlowS":return e?` made members wait ${Xe(e,"second")} between posts`:" turned slow mode off";case"NoCircles":return` let ${t} make circles`;case"Guarded":return` \
let ${e?"only the owner":"moderators"} set expiry and make large purges`;case"Heir":return e?" named the circle's heir":" named no heir";case"Closed":return e?" closed the group":" opened the group ag\
ain"}}function Dy(r){switch(r.kind){case"Name":return[" renamed this to ",me(r.value)];case"Topic":return[" set the topic: ",me(r.value)];case"History":return[r.value==="Full"?" opened history from he\
re on to newcomers":" closed history to newcomers"];case"RetentionS":return[r.value===null?" turned expiry off":` made messages expire after ${Xe(r.value,"second")}`];case"KeysOpen":return[` let ${r.value?
"every member":"only moderators"} set application keys`];case"Rule":return[Py(r.value)];case"Key":return[r.value?" set the key ":" removed the key ",me(r.name)]}}var Fy=1e3,jy=80,lc=class{constructor(e,t,n){this.member=e;this.context=t;this.readBefore=n;this.end=e.floor,this.root.addEventListener("scroll",()=>this.isAtEnd&&this.noteEnd()),new ResizeObserver(()=>this.
isFollowing&&this.scrollToEnd()).observe(this.root)}member;context;readBefore;top=C("div","top");list=C("ol","");root=C("div","timeline",this.top,this.list);rows=[];end;endPx=0;purgesWhileLoading=null;get isAtEnd(){
return this.root.scrollHeight-this.root.scrollTop-this.root.clientHeight<jy}get isFollowing(){return!!this.root.hidden||this.isAtEnd||this.root.scrollTop>=this.endPx}noteEnd(){this.endPx=this.root.scrollTop}get covered(){
let{floor:e,joined:t}=this.member;return{floor:e,joined:t,end:this.end}}append(e,t){this.end=t;let n=this.isFollowing,s=this.rowsOf(e);this.list.append(...s.map(({shown:i})=>i)),this.rows.push(...s);let o=e.
filter(({header:i})=>i.class==="Purge");if(this.withhold(o),this.purgesWhileLoading?.push(...o),n&&!this.purgesWhileLoading)for(let{shown:i}of this.rows.splice(0,Math.max(0,this.rows.length-Fy)))i.remove();
this.divide(0,1),this.divide(Math.max(this.rows.length-s.length,0),this.rows.length),this.drawTop(),n?this.scrollToEnd():this.endPx=Number.POSITIVE_INFINITY}keepOnly(e){let t=n=>e.has(n);this.end=e.keptBefore(
this.end);for(let{commit:n,shown:s}of this.rows)t(n.position)||s.remove();this.rows=this.rows.filter(({commit:n})=>t(n.position)),this.drawTop()}scrollToEnd(){this.root.hidden||(this.root.scrollTop=this.
root.scrollHeight,this.noteEnd())}rowsOf(e){return e.map(t=>({commit:t,shown:pm(t,this.context)}))}divide(e,t){this.rows.slice(e,t).forEach(({commit:n,shown:s},o)=>{let[i,a]=[this.rows[e+o-1],Nl(n)],c=!i||
Nl(i.commit)!==a;s.querySelector(".day")?.remove(),c&&s.prepend(C("div","day",a));let f=!c&&[i.shown,s].every(({className:l})=>l==="message");s.toggleAttribute("data-continues",f&&mm(i.commit,n))})}withhold(e){
if(e.length!==0)for(let[t,n]of this.rows.entries()){let s=n.shown.className==="message"&&e.find(i=>Ea(i,n.commit));if(!s)continue;let o=Ul(n.commit,s.position);n.shown.replaceWith(o),n.shown=o,this.divide(
t,t+2)}}async loadOlder(e){let t=[];this.purgesWhileLoading=t,this.drawTop();let n=await this.readBefore(e).catch(i=>ft(i)),s=this.root.scrollHeight-this.root.scrollTop,o=this.rowsOf(n??[]);this.list.
prepend(...o.map(({shown:i})=>i)),this.rows.unshift(...o),this.divide(0,o.length+1),this.withhold(t),this.purgesWhileLoading=null,this.drawTop(),this.root.scrollTop=this.root.scrollHeight-s,this.endPx=
Number.POSITIVE_INFINITY}drawTop(){let{floor:e}=this.member,t=this.rows[0]?.commit.position??e,n=`${t} ${this.purgesWhileLoading!==null}`;if(this.top.dataset.state===n)return;if(this.top.dataset.state=
n,t>e){let i=Fe("older",()=>this.loadOlder(t),`Load older (${Xe(we(t)-we(e),"commit")} above your floor)`);i.disabled=this.purgesWhileLoading!==null,this.top.replaceChildren(i);return}let s=we(e),o=s===
0n?"This is the start of the stream.":`The ${Xe(s,"commit")} before it ${s===1n?"is":"are"} not yours to read.`;this.top.replaceChildren(C("p","floor",C("strong","",`Your floor is #${e}.`),` ${o}`))}};var qy=100,uc=class{constructor(e,t,n,s){this.kept=e;this.checks=n;let{group:o}=e;this.group=o,this.people=new ac(o,i=>this.notices.show(i,this.people.label(i)," has replaced their key.")),this.actions=
new ec(o,i=>this.select(i)),this.selected=o.id,this.context={me:t,checks:n,people:this.people,serverOf:i=>o.chain?.tenures[i]?.server,retract:i=>this.retract(i)},this.composer=new tc(o.id,(i,a)=>this.
send(i,a)),this.liveness=new rc(n,s),this.outbox=new ic(o,{shown:i=>this.streams.get(i)?.timeline.covered??null,reveal:i=>this.streams.get(i)?.timeline.scrollToEnd(),doubtTail:()=>this.liveness.reconnect(),
setAwaited:i=>this.liveness.setAwaited(i),keepReceipt:()=>e.save()})}kept;checks;streams=new Map;people;notices=new sc;group;context;actions;composer;outbox;liveness;selected;verifiedCommits=0;isBanned=!1;caughtUp=!1;async follow(e){
te("hall").hidden=!1;let{open:t}=this.kept;e.snapshot.streams.some(({state:o})=>o.head.stream===t)&&this.select(t),this.composer.focus(),e.snapshot.refusals.some(o=>o&&o!=="AlreadyMember")&&this.notices.
show("invite","Part of this invite is no longer good.");let n=new oc(this.group,this.people),s=new nc(this.group,()=>this.kept.save());te("notice").after(n.root,s.root),this.liveness.watch(e);try{for await(let o of e)
this.handle(o),this.liveness.handle(o),this.outbox.settle(),n.handle(o),o.kind==="Lost"&&s.draw(),this.kept.name=this.streams.get(this.group.id)?.state.settings.name??this.kept.name,this.kept.saveSoon(),
await Va()}finally{this.liveness.end()}this.composer.close(),n.root.remove(),this.kept.setEnd(this.isBanned?"banned":"out"),this.notices.show(this.group.id,this.isBanned?"You have been banned from thi\
s group.":"You are no longer a member of this group.")}handle(e){let{checks:t,group:n}=this;switch(e.kind){case"Snapshot":n.chain&&t.showChain(n.chain,n),t.showSnapshot(e.snapshot);for(let s of e.snapshot.
streams)this.open(s);for(let s of this.streams.keys())this.draw(s);for(let s of e.snapshot.disputed)this.notices.show(s,"A circle is left out: a former server showed you another history of it.");break;case"\
Commits":this.add(e),this.draw(e.stream);break;case"CaughtUp":this.caughtUp=!0;break;case"StreamRemoved":this.close(e.stream);break;case"Handoff":t.showChain(e.chain,n),this.notices.show("handoff",...this.
describeMove(e.chain));break}}describeMove({current:{copied:e,server:t},tenures:n}){if(e!==null)return[`The group has gone on from a copy. What was saved after ${new Date(e*1e3).toLocaleString()} may \
be lost.`];let s=this.checks.server(t);return n.at(-2)?.server===t?["The group's server, ",s,", has a new key. The owner signed for it."]:["The group was just handed to ",s,". The owner and both serve\
rs signed for it."]}open({state:e,member:t,numbering:n}){let s=e.head.stream,o={...t,floor:n.position(t.floor),joined:n.position(t.joined)},i=this.streams.get(s),a=i!==void 0&&i.numbering.parting(n)!==
null;if(s===this.group.id&&(this.people.holdTo(e.edits),a&&this.people.refresh(),this.people.setRow(this.context.me,t)),i?.timeline.member.joined===o.joined){this.setState(i,e),a&&i.timeline.keepOnly(
n),this.streams.set(s,{...i,numbering:n});return}i?.timeline.root.remove(),this.notices.drop(s),s===this.selected&&Lr();let c=new lc(o,this.context,async u=>{let{page:h}=await this.group.read(s,{kind:"\
MessagesBefore",start:0n,end:u,count:qy});return this.noteVerified(h),h.filter((d,m)=>m===0||!d.isSkippable)});c.root.hidden=s!==this.selected,te("timelines").append(c.root);let f=new cc(this.group,s,
this.people,()=>this.drawMembers()),l=i?.button??new fc(s===this.group.id?"wide":"circle",()=>this.select(s));i||te("streams").append(l.root),this.streams.set(s,{timeline:c,roster:f,button:l,numbering:n,
state:e,unread:0}),s===this.selected&&f.load(e),this.drawMembers()}close(e){let t=this.streams.get(e);t&&(t.timeline.root.remove(),t.button.root.remove(),this.streams.delete(e),this.notices.show(e,"Yo\
u are no longer in ",me(t.state.settings.name),"."),this.drawMembers())}setState(e,t){let n=e.state.members!==t.members,s=e.state.settings.rules!==t.settings.rules;e.state=t,s&&this.drawActions(),n&&t.
head.stream===this.selected&&this.drawMembers(),[this.group.id,this.selected].includes(t.head.stream)&&e.roster.follow(t)}add({stream:e,state:t,end:n,...s}){let o=this.streams.get(e);if(!o)return;let i=[
...s.commits,...s.notices].sort((a,c)=>Number(a.index-c.index));if(this.setState(o,t),this.noteVerified(i),e===this.group.id){this.people.holdTo(t.edits),this.people.notePurges(i);let a=i.at(-1)?.entry?.
content;this.isBanned=a?.kind==="Ban"&&a.user===this.context.me}this.outbox.saw(i),o.timeline.append(i,n),this.caughtUp&&e!==this.selected&&(o.unread+=i.filter(({header:a})=>a.class==="Message").length)}noteVerified(e){
this.verifiedCommits+=e.length,this.checks.set("history","passed",`${Xe(this.verifiedCommits,"commit")} and their authors`)}select(e){this.selected=e,this.kept.open=e,this.kept.saveSoon(),this.liveness.
isFollowing&&Lr(),this.composer.show(e);for(let[n,{timeline:s}]of this.streams)s.root.hidden=n!==e;let t=this.streams.get(e);t&&(t.unread=0),t?.timeline.scrollToEnd(),t?.roster.load(t.state),this.drawMembers();
for(let n of this.streams.keys())this.draw(n)}drawMembers(){let e=this.streams.get(this.selected);te("members").replaceChildren(...e?.roster.rows(e.state.members)??[]),this.people.draw(),this.drawActions()}drawActions(){
let e=t=>{let n=this.streams.get(t);return n&&{id:t,settings:n.state.settings,role:n.roster.roleOf(this.context.me)??n.timeline.member.role}};this.actions.draw(e(this.group.id),e(this.selected))}draw(e){
let t=this.streams.get(e);if(!t)return;let{state:n,unread:s}=t;if(t.button.draw(n.settings.name,s,e===this.selected),e===this.selected){let{name:o,topic:i}=n.settings;document.title=`${o} \xB7 Guildhall`,
te("title").replaceChildren(me(o)),te("topic").replaceChildren(...i?[me(i)]:[]),te("subtitle").replaceChildren(`${this.selected===this.group.id?"Group":"Circle"} of ${Xe(n.members,"member")}`,...i?[" \
\xB7 ",me(i)]:[])}}send(e,t){let n=this.streams.get(e);if(!n)throw new J("NoAccess");this.liveness.checkHistory(),this.outbox.add(e,n.state.settings.name,t)}async retract({stream:e,position:t,entry:n}){
n&&await this.group.write(e,{kind:"Retract",position:t,salt_hash:E.salt(n.salt)})}};var hc=class{constructor(e){this.account=e;te("restore").addEventListener("click",()=>this.restore()),this.remind()}account;remind(){let[e,t]=[Qt().certificate!==null,Qa()!==void 0],n=e?"Clearing this\
 browser's data would lose your groups.":"You have no recovery phrase. A lost key is lost for good, and a thief could lock you out.",s=Fe("link",()=>this.open(),e?"Save your recovery phrase":"Add a re\
covery phrase");te("reminder").replaceChildren(...e&&!t?[]:[hs(n," ",s)])}open(){let e=Qa();e?this.showWords(e):Qt().certificate?this.replace():this.add()}add(){er("Add a recovery phrase",["Twelve wor\
ds will bring you back to your groups on any device, and shut a stolen one out."],"Make the phrase",async()=>{await this.account.addPhrase().finally(()=>this.remind()),this.open()})}showWords(e){let t=C(
"ol","",...e.split(" ").map(s=>C("li","",s)));t.translate=!1;let n=`Write these words down in their order, with ${location.host}. Whoever has them is you.`;er("Your recovery phrase",[n,t],"I have writ\
ten them down",async()=>this.confirm())}confirm(){let t=["Type the words from your copy. This browser then forgets them.",Fe("link",()=>this.open(),"Show the words again")];this.show("Check your copy",
t,"Check",async n=>{await this.account.confirmSaved(n)})}replace(){let e="If a device of yours is lost or stolen, this shuts every other device out of your groups, and ends your invites.",t=Fe("link",
()=>this.restore(),"Replaced it on another device? Restore this one");this.show("Replace your key",[e,t],"Replace my key",async n=>{await this.account.replaceKey(n),location.reload()})}restore(){let e=`\
If ${location.host} is your home, the phrase brings back your key and your groups.`;this.show("Restore from your phrase",[e],"Restore",async t=>{await this.account.restore(t),location.reload()})}show(e,t,n,s){
let o={rows:3,required:!0,spellcheck:!1,autocomplete:"off",autocapitalize:"off"},i=Object.assign(C("textarea",""),o);er(e,[...t,Sn("Recovery phrase",i)],n,()=>s(i.value).finally(()=>this.remind()))}};function Pl(r,e,t){let[n,s]=[Qt().public,bo()||"You"],o=C("strong","",me(s));o.dataset.key=n;let i=C("small","",_r(n)," on ",me(r.name));te("me").replaceChildren(za(n,s),C("span","",o,i)),te("me").hidden=
!1,te("me").onclick=()=>{if(!t)return e.open();let a=us(Object.assign(C("input",""),{value:o.textContent})),c=[Sn("Your name in this group",a),Fe("link",()=>e.open(),"Your key")];er("Your account",c,"\
Save",async()=>{a.value.trim()!==o.textContent&&await t.setName(a.value.trim()),Xa(a.value.trim()),o.replaceChildren(me(a.value.trim()))})}}var gm={mode:"Messages"},dr=new Wa;async function $y(){let r=await fetch("v1/server").catch(()=>null);if(r?.status===404)throw new Error("this copy of the page names no home: it lacks the file v1/serv\
er");let e=r?.ok&&await r.json().catch(()=>null);if(!e)throw new ne([]);return{...e,web:e.web??new URL(".",location.href).href}}async function ym(r,e,t,n){let s=r.client(bo()),o=new ds(s,t,n),{group:i}=o;
i.clearCursors(),dr.set("invite","passed",_r(t),n?" from your invite":" from your last visit");let a=async()=>(dr.set("chain","running","Asking your home"),await r.registerUnlessSilent(s),dr.set("snap\
shot","running",n?"Joining":"Resuming"),(n?i.join(n,gm):i.resume(gm)).finally(()=>i.chain&&dr.showChain(i.chain,i)));try{let c=await $t(a,f=>ft(f instanceof mt?f:"this group cannot be reached. The pag\
e keeps trying"));Lr(),cm(),o.name=c.snapshot.streams[0]?.state.settings.name,o.setEnd(null),r.list(s,i).catch(()=>{}),history.replaceState(null,"",`#${t}`),te("welcome").hidden=!0,Pl(r.home,e,i),await new uc(
o,s.keyring.public,dr,()=>r.register(s)).follow(c)}catch(c){throw c instanceof Ie&&o.save(),n||!(c instanceof J&&c.refusal==="NoAccess")?c:o.end==="banned"?new J("Banned"):(o.setEnd("out"),c)}}function xm(r){
dr.failRunning(),te("hall").hidden||dr.set("tail","failed","Stopped"),ft(r)}function wm(r,e,t){let n=te("invite"),s=us(te("name")),o=te("join-button");te("welcome").hidden=!1,s.value=bo();let i=ps().filter(
({end:l})=>!l),a=i.map(({id:l,name:u})=>Object.assign(C("a","",C("span","unseen","Return to "),me(u)),{href:`#${l}`}));te("groups").replaceChildren(...a.map(l=>C("li","",l))),i.length>0&&(te("greeting").
textContent="Welcome back"),te("join").addEventListener("submit",async l=>{l.preventDefault(),Lr(),o.disabled=!0;try{let u=hn(n.value);Xa(s.value.trim()),await ym(r,e,u.group,u)}catch(u){te("invite-fi\
eld").hidden=!1,xm(u)}o.disabled=!1});let c=()=>{s.disabled=i.some(({id:l})=>l===Ky(n.value)),te("name-field").hidden=s.disabled};if(n.addEventListener("input",c),!t)return;if(/^[0-9a-f]{64}$/.test(t))
throw new Error("this browser does not know that group. Restore from your phrase, or join by an invite");dr.set("invite","running");let f=hn(t);dr.set("invite","passed",_r(f.group)," from your invite"),
n.value=t,c(),te("invite-field").hidden=!0,te("greeting").textContent=s.disabled?"You are in this group already":"You are invited",(s.disabled?o:s).focus()}function Ky(r){try{return hn(r).group}catch{
return null}}function zy(){return location.hash.slice(1).replace(/%([0-9a-f]{2})/gi,(r,e)=>String.fromCharCode(Number.parseInt(e,16)))}async function Vy(){if(top!==self)throw new Error("this page does\
 not run inside another");addEventListener("hashchange",()=>location.reload()),im();let r=new Ja(await $t($y,()=>ft("this site cannot be reached. The page keeps trying")));Lr();let[e,t]=[new hc(r),zy()];
if(Pl(r.home,e),!Ga(t))return wm(r,e,t);try{await ym(r,e,t,null)}catch(n){if(!(n instanceof J&&te("hall").hidden))throw n;dr.set("snapshot","waiting","Refused"),ft(n),wm(r,e,"")}}Vy().catch(xm);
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
